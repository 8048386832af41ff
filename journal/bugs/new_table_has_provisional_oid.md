# A new table's oid changes at its commit

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it shows.** In the text or block that creates a table, `'t'::regclass` gives a number that holds only until the commit.

**Cause.** A draft's relations have provisional ids. The meta group sets the real ones aside as the commit begins, when it is known how many.

**Fix.** [An id is used up](../one-epoch.md#the-oid) when a statement first asks, and the transaction keeps it through savepoints. If another connection's table wins after that, it gets `40001`.

**Test.** `an_oid_that_was_shown_lasts_or_its_transaction_fails` (gateway).

**Failed attempt.** A query of `pg_catalog` had the meta group use up one id for each of the draft's tables, and a new stored field of the
table gave it its oid from that. The script then held, and so did a plain block. But the oid still changed after a rollback to a savepoint, or
when another connection created the table first, and now looked like a real one. Views were not covered. Savepoints and views could be mended,
and the rival only by refusing `IF NOT EXISTS`. It was not kept: it changes every stored catalog, and `load` knows tables by their oids, so a
slip there would skip or double files.
