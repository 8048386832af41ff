# A pooled name dropped another client's write

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** Through PgBouncer, an unnamed `INSERT` came between another client's `SET write_id` and its repeat. It was confirmed and dropped.

**Cause.** The name belongs to the server's connection, and the server was not told that its client had changed.

**Fix.** While a name waits, `DateStyle` is reported with [a mark](../one-door.md#names-that-are-set-apart). The pooler then sets it whenever name and client part, and the next unnamed write gets `55000`.

**Still open.** [A pool that does not track that setting](../../scripts/bugs/open/untracked_pool_gives_a_name_away.py) sends the same bytes as one client does. Only refusing the lone `SET write_id` would mend that, and programs rely on it.

**Cost.** Two small messages for each name that is set apart. The other client's write is refused once.

**Test.** `test_pgbouncer.py`, with every order of two clients' statements.
It fails on 0.3.0.
