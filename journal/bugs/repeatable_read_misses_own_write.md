# A transaction's read missed its own write

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A table was dropped and created again while a `REPEATABLE READ` transaction was open. Its `INSERT`
went to the new table, and its `SELECT` to the old one, with no error.

**Cause.** Writes are bound to the newest catalog and reads to the held one. The check for reading one's own rows
compared ids.

**Fix.** The check also follows the name of each relation that has been dropped since. If what has the name now rests
on a written table, the read gets the usual `0A000`.

**Not taken.** Refusing every write to a table that the held epoch lacks: most of those are harmless.

**Cost.** None.

**Test.** `guards.slt`.
