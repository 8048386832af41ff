# A rerun of `restore --table` drops what was added

**Found by.** An independent test of the fixes to backups, run by a model.

**How it shows.** A plain view and a source that were made on the unfinished table vanish.

**Cause.** [The rerun that starts over](table_restore_skips_rows_after_truncate.md) dropped with `CASCADE`, which was left from an attempt to make the views first.

**Fix.** It drops only the table, and fails if anything depends on that.

**Test.** `an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between`. It was run only with the fix, and the finder's script both ways.

**Cost.** None.
