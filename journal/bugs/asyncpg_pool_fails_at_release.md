# asyncpg's pool failed after each call

**Found by** an independent test of the clients, run by a model.

**How it showed.** Every call through `asyncpg.create_pool` got `0A000` after its statement had run. So an `INSERT` was saved, but seemed to have failed.

**Cause.** The pool resets a connection with `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL`. The first and the third were refused.

**Fix.** Both succeed. No connection can have such a lock or listen, so there is nothing to undo.

**Cost.** None.

**Test.** `test_a_pool_resets_the_connections_that_it_takes_back` in `scripts/clients/test_asyncpg.py`.
