# `SET TRANSACTION` ignores savepoints and earlier queries

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** An isolation level that was set under a savepoint outlasted `ROLLBACK TO`, so a `REPEATABLE READ` block read several epochs.
`SET TRANSACTION READ WRITE` after a query let a `READ ONLY` block write. `READ ONLY` outlasted the `RELEASE` of its savepoint.
The last release has all three.

**Cause.** `Transaction::set_modes` checked only a change of isolation, and only against earlier queries. `RELEASE` restored no mode.

**Fix.** PostgreSQL's rule. After a query or under a savepoint, the isolation cannot change and `READ ONLY` cannot be lifted (`25001`).
`RELEASE` restores the mode that its savepoint began with.

**Cost.** A program that changed a mode so late now gets an error, as it would from PostgreSQL.

**Test.** `transaction_modes.slt`. PostgreSQL 15 gives the same answers to its statements.
