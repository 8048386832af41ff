# A rebuild stuck on a spare whose disk was full

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A dead node's replica was placed on a full node, though another had room. The region stayed at two replicas.

**Cause.** The placement knew nothing of space.

**Fix.** Nodes report when they are short of it. Such a node is chosen last for a repair, and never to even out the load. A replica on one that is not caught up
is placed anew, if a node with room can take it.

**Cost.** Room counts before zones, so a group may have two replicas in one zone until there is room again.

**Test.** `replicas_are_rebuilt_on_nodes_that_have_room` in `meta`.
