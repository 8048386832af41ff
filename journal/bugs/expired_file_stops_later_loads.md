# An expired row of a loaded file stopped all later loads

**Found by.** An independent test of files, run by a model.

**How it shows.** `load readings *.csv` fails at the oldest file of a keyed table.

**Cause.** A keyed table gets every file whole, and refuses an expired key.

**Fix.** A keyed load now records that it has finished. Expired rows that such a load has saved are left out. Skipping the whole file would let an older file undo its corrections.

**Test.** `only_keyed_rows_that_were_loaded_may_have_expired` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** One more transaction for each file. 0.3.0 did not record this, so a file that expired before the upgrade is still refused.

**An edited file.** That was known only of a file that begins with all the load's rows, so one with a corrected row was refused again. A load into a keyed table with a retention now also records the sum of its rows' hashes for each of up to 64 spans of time (`files/ages.rs`).
Expired rows are left out as far as the file has those sums, in whatever order. A row that has expired and was never saved still refuses its file.
So does a corrected row in the very span that is expiring, which must go in a file of its own. `a_keyed_file_with_expired_rows_may_be_corrected_in_its_others`, in the same file, failed without this.
It costs two queries for each file of a keyed table, one more reading of each row's time, and up to 2,200 bytes a record.

**Not chosen.** Leaving out every expired row under a known path, which would drop a correction in silence. Digests of the first rows, which fail for a file that is sorted by meter.

**Open.** [A script](../../scripts/bugs/open/expired_file_stops_later_loads.py) shows it for a file that 0.3.0 loaded.
