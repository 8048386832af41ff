# Two nodes hid their damage

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** One of two nodes had found a damaged segment. `status` said healthy and both were ready, so the other's disk was replaced, with the only sound copy.

**Cause.** With fewer than three replicas nothing was repaired, and damage counted against neither readiness nor health.

**Fix.** A group of two is [mended like any other](../damage.md). Until then the node is not ready, and `status` counts the group as damaged.
A single node stays ready, since no other can serve instead.

**Test.** `one_sound_replica_mends_the_others_while_writes_go_on` in `replication`, and `status_counts_sound_copies_and_not_placed_ones` in `node`.
