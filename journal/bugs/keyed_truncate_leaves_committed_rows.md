# Two reloads of a keyed table left both loads

**Found by.** An independent test of the core, run by a model.

**How it showed.** Two clients each ran `BEGIN; TRUNCATE; INSERT; COMMIT` on an empty keyed table. Both committed, and
the table had the rows of both.

**Cause.** The statement deleted the keys that it had read. Nothing reached those that came before its commit.

**Fix.** Its write also has a part without rows, `Op::Truncate`, which every partition is told of. The epoch then
removes all that earlier writes have left. So the table is emptied at the commit, as a stream is. Its deletions no
longer conflict with changes to their rows. They are still sent, because they hold the statement within the limits of
a write. The record of loads is left out, as each role deletes only its own rows of it.

**Not taken.** Rejecting the write if any key is new: a table that keeps gaining keys could then never be truncated.

**Cost.** Each partition scans the table twice in that epoch. If one has gained over 32 MiB since the statement, the
commit gets `40001`. A transaction cannot read, alter or drop a keyed table after truncating it (`0A000`), which it
could if the table was empty.

**Test.** `guards.slt`, and `a_truncation_takes_what_earlier_writes_leave_and_nothing_of_later_ones` for writes of one epoch.
