# The one bridge among 15 nodes was not found

**Found by** an independent test of views and partitions, run by a model.

**How it showed.** Seven nodes could not reach seven others, and the fifteenth reached all. No write reached its view in 75 s. With five nodes the pause was 1.8 s.

**Cause.** Each [search for a third node](kc5_two_pairs_commit_no_epoch.md) asked three at random, and learned nothing from the others. A detour was also forgotten
after 2 s unless a link had been opened through it by then. An epoch needs all 98 detours at once.

**Fix.** A search asks 400 divided by the number of nodes, and at least three. One of them is a node that already carries a detour. A new detour
is kept for two minutes, unless it fails or the direct way is back.

On 15 real nodes the pause was then 5.9 s, in one run of a debug build on a busy machine.

**Cost.** In a cluster of 6 to 100 nodes, a dead peer causes more dials: at most 400 a second in all.

**What is left.** If only one of hundreds of nodes reaches both sides, each node may need minutes for its first detour. Nodes do not tell each other of a bridge.
That has no script, since it takes hundreds of processes: among 100 nodes, each search still asks four.

**Tests.** In `net`: `the_one_bridge_among_fifteen_nodes_is_found_by_all`, which took 20 s of simulated time before and is allowed 4,
`a_node_that_carries_one_detour_is_asked_first_for_the_next` and `a_detour_is_kept_though_it_is_not_used_at_once`.
