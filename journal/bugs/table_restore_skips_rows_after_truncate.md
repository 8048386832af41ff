# A rerun of `restore --table` skips rows after a `TRUNCATE`

**Found by.** An independent test of backups, run by a model.

**How it shows.** The rerun reports all rows, and the table lacks those of the first run.

**Cause.** Progress was the writes' names, which outlive a truncation.

**Fix.** A rerun drops the unfinished table and starts over, under a new id and so with new names. Before the fence is lifted, the table must have been given exactly the manifest's rows, and not have been truncated. A table that 0.3.0 began may have confirmed writes, so it is never dropped unasked.

**Test.** `an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between`, which failed without the fix.

**Cost.** A rerun loads every file again.
