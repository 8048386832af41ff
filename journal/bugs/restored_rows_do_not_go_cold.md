# Restored rows did not go cold

**Found by** an independent test of backups and the cold tier, run by a model.

**How it showed.** After a restore, old rows stayed on the nodes until `cold_after` had passed again.

**Cause.** Files were loaded by their numbers, which each region and each backup counts from 0. So recent rows came early, and no row goes cold before one that was saved earlier.

**Fix.** The manifest has each file's newest time, and a restore loads files in that order, also for one table.

**Other ways and wrong guesses.** The order of positions needs no new field, but a region that a split has added begins with recent rows.

**Cost.** Earlier releases' backups list no such time. For a stream with `cold_after`, their files are read once more, for Parquet's statistics. `scripts/bugs/mended/restored_rows_do_not_go_cold.py` tests that, and failed without it.

**Test.** `a_restore_saves_older_rows_first_so_that_they_can_go_cold_again` (`tidemark/tests/keeping/cold.rs`), which fails on the earlier build.

**That was not enough.** Of 6,000,000 rows, one run had 76% go cold, another 67%, and a third did not get there in about four minutes. We took the time-outs for a busy machine, which was wrong.
Recent rows still got before old ones, or beside them, in three places:

- A file could have both. A backup now ends a file where its rows stop being old.
- Files are loaded side by side, so a small recent one overtook several old ones. A restore now saves all old files first.
- A segment took in both. A flush now ends one before the first write that cannot go cold, and no merge crosses that line. That also helps any load of old rows.

The script's setup had once waited a minute in vain for rows to go cold. A region may take 75 s to flush them, so it now has a stream that makes it flush every second.

All 6,000,000 then went cold. `all_old_rows_go_cold_again_after_a_restore_beside_recent_ones`, in the same file, failed without these. They were not tried one by one.
They cost a pause in the restore, and at most one more segment a flush. While a stream has only old rows, a flush decodes its time column twice.
