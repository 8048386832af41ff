# A `TRUNCATE` of several tables and a writer wait for each other

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** Two texts begin with one `CREATE TABLE IF NOT EXISTS`. One goes on to truncate two tables, and the other to insert into one
of them. Both wait for 5 s, and the insert gets `40001`. Nothing is lost.

**Cause.** The first holds [the lock of its tables](truncate_tears_a_transaction.md) and waits for its turn to define. The second
has that turn and waits for the lock.

**Fix.** No one waits for a turn while holding the lock. The first gives its transaction up, waits for the other, and drafts its definitions again.

**Not taken.** Letting the lock's holder skip the turn. The other's write may have been sent, and would get `40001`.

**Cost.** It locks and reads its tables twice. In a block it gets `40001`, as it did once the other had committed.

**Test.** `a_commit_that_locks_a_table_gives_way_to_a_writer_whose_turn_it_is`.
