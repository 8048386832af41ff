# `restore --table` overwrites newer rows

**Found by.** An independent test of backups, run by a model.

**How it shows.** Upserts into the fenced table are confirmed, and the backup's rows then replace them.

**Cause.** The fence stopped only reads.

**Fix.** A table that is being restored refuses clients' and sources' writes with `55000`.

**Not taken.** A hidden name, and a rename at the end. A rename needs a whole transaction, and a writer would only get another error.

**Test.** `an_unfinished_table_takes_no_write_and_a_rerun_makes_it_whole_whatever_came_between`, which failed without the fix.

**Cost.** Writers wait for the restore. During a rolling upgrade, nodes of 0.3.0 still let them in; the count then fails the command.
