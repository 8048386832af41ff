# A rerun of `restore --table` doubles rows in a restored cluster

**Found by.** An independent test of backups, run by a model.

**How it shows.** A cluster with an unfinished table is backed up and restored. The rerun there adds rows twice.

**Cause.** Each name was saved in every region, and a whole restore gives it to one.

**Fix.** [A rerun starts over](table_restore_skips_rows_after_truncate.md), and the rows are counted.

**Test.** `an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between`, which failed without the fix. It has no second cluster, so only the original script has tried this very case.

**Cost.** None.
