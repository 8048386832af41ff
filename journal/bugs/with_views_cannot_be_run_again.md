# `--with-views` could not be run again once it had reached the views

**Found by.** An independent test of backups, run by a model.

**How it shows.** The rerun says that the table exists, and the remaining views are never made.

**Cause.** Only its fence marked a table as restored, and views need that to be [lifted first](with_views_fails_when_a_node_dies.md).

**Fix.** A table records the backup that it is from. If it lacks some views, a rerun with that backup creates just those.

**Test.** `a_rerun_creates_the_views_that_are_missing_and_keeps_later_writes` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix.

**Cost.** A field of a relation, and a new request.
