# A Parquet file whose footer counts no rows gives none

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** `load` says "no rows" for a file of 50, and exits 0.

**Cause.** The library cuts its batches to the footer's total.

**Fix.** The total is that of the row groups, and a file that gives another number of rows is refused.

**Test.** `a_parquet_file_whose_footer_counts_no_rows_loads_whole`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
