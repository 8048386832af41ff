# After `recover`, new nodes are ready while they hold nothing

**Found by** an independent test of upgrades and recovery, run by a model.

Two nodes at new addresses passed `/readyz` with no replica. Stopping the survivor then stopped the cluster.

**Cause.** The groups were still placed on the lost nodes, until `replace_after`.

**Fix.** A node that `recover` gave up is replaced at once. One that joins later is not ready while a group that it lacks is placed on such a node.

**Test.** [Its script](../../scripts/bugs/mended/new_nodes_are_ready_with_no_copy_after_recover.py) showed the bug before the fix, and was made stricter afterwards.

**Cost.** Replicas begin to move right after a recovery, even if the lost addresses are about to be used again.
