# A partial partition stopped epochs

**Found by** the simulator, and shown on a cluster by an independent test of stalls, run by a model.

**How it showed.** Nodes 1 and 2 could not reach 3 and 4, and node 5 reached all. Writes were saved, and no epoch committed.

**Cause.** An epoch's owners and readers must all reach each other and their groups' leaders. The coordinator looked for such a choice by trial and
error, and there may be none.

**Fix.** A node that cannot reach a peer asks up to three others ([later more](bridged_halves_stall.md)) to pass a connection on. It then sends everything for that peer through
the one that could, and tries the direct way every 2 s. No layer above `net` knows of it. In two runs of that partition, views were at most 3.2 s old at the cut, and under 1 s after it.

**Rejected.** Choosing owners from a table of who reaches whom. Leaders would have to move to match, and queries would still fail.

**Cost.** The third node carries the pair's traffic, and sees it in the clear, as any node may. A dead peer costs each node that wants it three
dials a second, for at most four peers at a time. Nobody passes on to a peer that it doubts itself, so an overloaded coordinator gets no more dials than before.

**What is left.** A detour has two hops. Nodes that are joined only by a longer chain are apart.

**Test.** `a_peer_that_is_cut_off_is_reached_through_any_node_that_can` in `net`, and `epochs_commit_while_one_node_reaches_all` in `simulator`.
