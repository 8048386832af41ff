# An expired row of a loaded file stopped all later loads

**Found by.** An independent test of files, run by a model.

**How it shows.** `load readings *.csv` fails at the oldest file of a keyed table.

**Cause.** A keyed table gets every file whole, and refuses an expired key.

**Fix.** A keyed load now records that it has finished. Expired rows that such a load has saved are left out. Skipping the whole file would let an older file undo its corrections.

**Test.** `only_keyed_rows_that_were_loaded_may_have_expired` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** One more transaction for each file. 0.3.0 did not record this, so a file that expired before the upgrade is still refused.
