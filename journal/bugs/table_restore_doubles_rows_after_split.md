# A rerun of `restore --table` doubles rows after a split

**Found by.** An independent test of backups, run by a model.

**How it shows.** The table has a third more rows than the backup.

**Cause.** After a split the rows have other homes, which do not know the first run's names.

**Fix.** [A rerun starts over](table_restore_skips_rows_after_truncate.md), and the rows are counted.

**Test.** `an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between`, which failed without the fix.

**Cost.** A rerun loads every file again.
