# A `TRUNCATE` of several tables and a writer wait for each other

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** Two texts begin with one `CREATE TABLE IF NOT EXISTS`. One goes on to truncate two tables, and the other to insert into one
of them. Both wait for 5 s, and the insert gets `40001`. Nothing is lost.

**Cause,** by reading. The first holds [the lock of its tables](truncate_tears_a_transaction.md) and waits for its turn to define. The second
has that turn and waits for the lock.

**Not fixed.** No attempt was made. The lock stays, since without it a `TRUNCATE` kept half of a transaction.
[The script](../../scripts/bugs/open/truncating_commit_deadlocks_with_writer.py) is an expected failure.
