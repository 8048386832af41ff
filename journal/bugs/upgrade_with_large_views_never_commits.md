# After an upgrade no epoch committed again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A cluster of 0.1.0 with twenty views over lists of 5,000 meters was upgraded. Reads timed out, `DROP`
gave `40003`, and 0.1.0 no longer opened the folders.

**Cause.** The first epoch commits every cohort's graph, and that commit was larger than one entry of the log may be.

**Fix.** The same as for [a backup with a large catalog](backup_with_large_catalog_cannot_be_restored.md). One graph for
each epoch would not have done, since one cohort can pass the limit alone.

**Cost.** None beyond that.

**Test.** `many_large_graphs_commit_in_one_epoch_and_are_restored` (keeping) creates the twenty views in one block, so
that their graphs commit together without a build of 0.1.0.
