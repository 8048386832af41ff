# The index of a Parquet file from pandas is lost

**Found by.** An independent test of clients, run by a model.

**How it shows.** Evenly spaced ids from `set_index` load as NULL, or as their default.

**Cause.** pandas keeps such an index as a range in its metadata.

**Fix.** A file whose unstored index names a column that it does not fill is refused, with the remedy.

**Test.** `an_index_of_pandas_fills_its_column_or_is_refused`. It was run only with the fix.

**Cost.** Such a file must be written with `index=True`.
