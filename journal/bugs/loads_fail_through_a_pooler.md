# Two loads at once failed through a pooler

**Found by** a model that read `load` for what a pooler in transaction mode would do to it.

**How it showed.** Through PgBouncer, a load stopped with `prepared statement "s33" already exists`.

**Cause.** The driver prepares a statement under a name and then runs it. Outside a transaction, the two could reach different connections.

**Fix.** Such statements are sent unnamed, in one step. A keyed table's `COPY` gets a transaction.

**Test.** `test_loads_share_a_pool` in `scripts/clients/test_pgbouncer.py`.
