# After a restore, a name outlived its tables

**Found by.** Reading the code, by a model.

**How it showed.** A named write was for two tables. One was dropped before a backup, and the other after the restore. Using the name again got `55000`.

**Cause.** A region forgets a name once it has been told that all its tables are dropped. The new cluster's regions had never heard of the first.

**Fix.** With restored names, a region is told which of their tables the backup's catalog has dropped. Older backups gain from that too.

**Cost.** None.

**Test.** `a_name_ends_with_its_last_table_though_a_restore_came_between_the_drops` in `tidemark/tests/keeping/backups.rs`.
