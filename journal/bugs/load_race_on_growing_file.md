# Two loads of a growing file doubled its rows

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** Two loads of one file began 0.1 s apart while lines were being appended. Both exited with 0, and
every row was there twice.

**Cause.** A load compares its file with the records that existed before it read the file. One that appeared meanwhile
could not be found to be its beginning, and was ignored while it had saved no row, although its command was alive.

**Fix.** A load that finds such a record reads its file again, and then takes over from it. An overlapping record that
has saved nothing is deleted in the transaction that records the new load, which stops its command. A record now has the
digest of its first 32 rows, so loads of other files cause no second reading.

**Wrong guesses.** Treating a record without saved rows as a conflict would refuse a file that was corrected after an
interruption.

**Cost.** One more reading of the file in such a race. One of the commands may be refused, or asked to run again.

**Test.** `loads_that_overlap_on_a_growing_file_save_each_row_once` in `tidemark/tests/commands/files/overlaps.rs`.
