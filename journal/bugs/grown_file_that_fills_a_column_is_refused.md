# A grown file that fills a further column is refused

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** An appended row is the first to fill a column, and the file is refused for good.

**Cause.** [Shapes](../known-files.md#tables-that-change) asked whether the whole file has values that a load lacked.

**Fix.** Only that load's rows are asked.

**Test.** `a_file_may_grow_by_rows_that_fill_further_columns`. It was run only with the fix, and the finder's script both ways.

**Cost.** None.
