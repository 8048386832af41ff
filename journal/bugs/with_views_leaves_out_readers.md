# `restore --with-views` left out the readers of a replaced view

**Found by** an independent test of backups, run by a model.

**How it showed.** The command exited 0, and a reader with history and all views over it were missing.

**Cause.** It found a table's views in one pass in the order of their ids. A reader that kept its history is older than the view that replaced its source.

**Fix.** It asks `Catalog::with_dependents`, as everything else does.

**Cost.** None.

**Test.** `a_table_is_restored_with_the_readers_that_are_older_than_their_sources` (`tidemark/tests/keeping/lineage.rs`), which failed without the fix.
