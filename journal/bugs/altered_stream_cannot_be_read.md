# A stream with an altered column could not be read once it was flushed

**Found by** an independent test of random lives of a table, run by a model. No release has it.

**How it showed.** After `ALTER COLUMN ... TYPE` or `ADD COLUMN ... DEFAULT`, queries, corrections, backfills and backups got `XX000` at the first new segment.

**Cause.** Files had just begun to call such a column `(a after)`. The segment's own list of columns still said `a`, and the Parquet reader compares the two.
No test of `ALTER` wrote a segment afterwards.

**Fix.** The list has the names that the file has.

**Test.** `segments_and_objects_with_altered_columns_are_read` in `keeping`.
