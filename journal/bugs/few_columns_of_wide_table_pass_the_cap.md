# A write of one column of a wide table passed the memory cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** An `INSERT` of 150 kB into 200 columns took 990 MiB, and a `COPY` or ingest of 4 MB into 1,600
columns gigabytes.

**Cause.** The NULLs of each column that was left out were made for all rows at once, and `INSERT` had an expression for
each.

**Fix.** In `COPY` and ingest, such columns of one type share one array. A long `INSERT` binds only what it lists, and
gets its NULLs 1,024 rows at a time.

**Cost.** None measured.

**Test.** `a_write_of_one_column_of_a_wide_table_stays_within_the_cap`.
