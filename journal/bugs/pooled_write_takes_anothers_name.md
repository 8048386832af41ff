# Through a pooler, a write took another client's name

**Found by** an independent test with PgBouncer in transaction mode, run by a model.

**How it showed.** Eight producers sent 1,200 writes as the manual taught, and every fifth again. Two runs lost 28 and 39, and had 225 and 213 copies too many.

**Cause.** The `SET write_id` was a transaction of its own, so the pooler gave its connection to another client before the write came.

**Fix.** The manual teaches `SET LOCAL` in the write's transaction. [What a node can see](../one-commit.md#poolers) of the other form is refused, and the rest is not promised.

**Test.** `test_pgbouncer.py` in the client tests, and `gateway_names.slt`.
