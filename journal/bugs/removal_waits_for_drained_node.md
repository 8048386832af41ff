# A removal never ended while a node was drained

**Found by** an independent test of the operator's commands, run by a model.

**How it showed.** With two of four nodes drained, `REMOVE NODE` of a third did not end, and `status` named no problem.

**Cause.** A drained node took no new replica, even if no other node could. One drained node of four was enough, and a dead node's replicas were not rebuilt either.

**Fix.** A drained node takes the place of a lost or leaving replica if no other node can. It still leads nothing.

**Cost.** It may get replicas while it is drained.

**Test.** `a_removal_ends_though_only_drained_nodes_can_take_the_replicas` in `healing`.
