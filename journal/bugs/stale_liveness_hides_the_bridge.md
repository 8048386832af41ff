# After a split had moved, the bridge was never asked

**Found by** an independent test of partitions, run by a model. No release has detours.

**How it showed.** One of nine nodes was cut off for 8 s, and was then the only one to reach both halves. Some nodes served nothing until the split healed.

**Cause.** A search asked only nodes that were not in doubt, and those passed connections on only to such nodes. A doubt ends when the peer is heard, and two nodes that share no group may never speak again.

**Fix.** A search also asks nodes in doubt, as far as it has room and at least one. The third node dials a peer in doubt for one asker at a time, and a success ends the doubt.

**Dropped.** A ping in place of that dial starts a search when it fails, so the searches for a dead node would feed each other for ever. Ending the doubt when a node is listed as up again misses the cuts that never had it listed as down.

**Cost.** While a dead node is searched for, each node that is asked dials it too.

**Test.** `a_node_that_was_once_found_gone_can_be_the_bridge`, in `net`.
