# A node that is cut off refuses a row by an old definition

**Found by.** The history check, on three nodes.

**How it shows.** Cut off node 1, and widen an `int` column to `bigint` through node 2. On an open connection to node 1, an insert of 2^40 then gets `22003`, and one of 2 gets `57P03`.
Both should get `57P03`, which tells a client to use another node. Nothing is saved, and the same insert succeeds once the network has healed.

**Cause.** When a write's rows fail, `unless_outdated` in the gateway asks for the current catalog, to see whether the table has changed. If that request failed, it kept the rows' error.

**Fix.** If the request is refused with `57P03`, that is the write's error. One that only takes over 2 s still leaves the rows' error, so that a slow cluster does not have a bad row sent again and again.
So a node that does not yet know that it is cut off can still judge by the old type.

**Test.** `a_node_that_is_cut_off_turns_writes_away_and_lists_whom_they_waited_for`. The history check's `Alterations` scenario meets it by chance.
