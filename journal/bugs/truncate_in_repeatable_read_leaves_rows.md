# TRUNCATE in REPEATABLE READ left newer rows

**Found by.** Two independent tests, of clients' histories and of transactions, run by a model.

**How it showed.** A transaction read, another connection saved a row, and then the transaction truncated that keyed
table. The row survived.

**Cause.** Such a `TRUNCATE` is a `DELETE`, which read the epoch that the transaction held. So did that of a stream
whose views have history from other tables.

**Fix.** That `DELETE` reads a fresh epoch, and the transaction goes on holding its own. Two things follow. A
correction's claims now date from the oldest epoch that it read, and not from the first. And the table counts as
written even if the fresh epoch has no rows, so no later read finds those of the held one.

**Cost.** None.

**Test.** `guards.slt`.
