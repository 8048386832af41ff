# A new backup had the values of a dropped column

**Found by.** An independent test of backups, run by a model.

**How it shows.** They are in its Parquet files.

**Cause.** A dropped column is only hidden, and a backup wrote all that is stored.

**Fix.** It writes what a new row would have there.

**Test.** `a_backup_has_no_value_of_a_dropped_column_and_all_of_the_others` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix. `a_backup_has_nothing_of_an_erased_key` beside it checks the views' state, and needed no fix.

**Cost.** None. Files that 0.3.0 wrote after the drop are shared until a backup with `--full`.
