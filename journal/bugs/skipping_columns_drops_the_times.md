# `--skip-extra-columns` drops the times of a series

**Found by.** An independent test of clients, run by a model.

**How it shows.** The unnamed first field of a pandas series is left out, and the column gets its default.

**Cause.** The flag skipped it before it could be taken for the index.

**Fix.** The index is known by its empty name, with or without the flag.

**Test.** `an_index_of_pandas_fills_its_column_or_is_refused`. It was run only with the fix.

**Cost.** None.
