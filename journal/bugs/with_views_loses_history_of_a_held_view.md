# `--with-views` dropped history unasked after a backup during a hold

**Found by.** An independent test of backups, run by a model.

**How it shows.** The command succeeds, and a total lacks the rows that have expired since the backup.

**Cause.** History was judged by the backup's stopped clocks, but the copies are filled under running ones.

**Fix.** It is judged as the fill will see it: by running clocks, and by the retentions that the sources have now. That is done again just before each view is created, since rows go on expiring while the table is loaded.

**Test.** `history_is_not_given_up_unasked_however_it_has_come_to_expire` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix.

**Cost.** None.
