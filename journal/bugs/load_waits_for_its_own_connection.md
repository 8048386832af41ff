# `load` waited for its own connection

**Found by** an independent test before the release, run by a model.

**How it showed.** Through PgBouncer with a pool of one connection, `load` hung.

**Cause.** In the middle of a transaction it asked a second connection whether its table was still the same, since a held epoch has an earlier catalog.

**Fix.** The transaction that saves rows holds no epoch, so it can ask for itself. It updates the load's record only if that is as it was read.
The one that puts half a line right asks at its own epoch, which is the one that its `DELETE` reads.

**Test.** `test_loads_share_a_pool` in the client tests.
