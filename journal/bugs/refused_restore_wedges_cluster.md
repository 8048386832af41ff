# A restore that failed on a dead node left its cluster unready

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The dead node could not be removed, no node was ready, and every later restore failed.

**Cause.** New partitions were placed and founded on the live nodes. A first election needs every founder, so they never had a leader, and only a leader changes members.

**Fix.** A group whose founding fails on one node goes on from another founder alone, which risks nothing since it is empty. It then heals like any group. The restore still fails, and names the node. A later one founds only groups without a leader.

**Dropped.** Checking the nodes first leaves a race. Placing the groups anew needs every old replica gone, and the dead node may return with one.

**Cost.** None.

**Test.** `a_restore_that_fails_on_a_dead_node_succeeds_once_that_is_removed` (keeping).
