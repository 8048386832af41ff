# A node that is cut off refuses a row by an old definition

**Found by.** The history check, on three nodes.

**How it shows.** Cut off node 1, and widen an `int` column to `bigint` through node 2. On an open connection to node 1, an insert of 2^40 then gets `22003`, and one of 2 gets `57P03`.
Both should get `57P03`, which tells a client to use another node. Nothing is saved, and the same insert succeeds once the network has healed.

**Cause.** When a write's rows fail, `unless_outdated` in the gateway asks for the current catalog, to see whether the table has changed. If that request fails, it keeps the rows' error.

**Not fixed.** It could give the request's error instead. That was not tried.

**Test.** The check's `Alterations` scenario meets it by chance. The steps above showed it in two runs of two.
