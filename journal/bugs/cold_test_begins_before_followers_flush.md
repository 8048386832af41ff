# A test of the cold tier began before the followers had flushed

**Found by.** CI. `an_emptied_node_copies_no_cold_row_and_can_recover_the_cluster_alone` then failed in 9 of 120 runs, 30 at once.

**How it shows.** A segment is on some node's disk after the emptied node has returned.

**Cause.** The test took "the store has all rows, and no node has a segment" to mean that no replica has them. But each replica flushes when it likes.
In 5 of 30 runs, `tidemark_unflushed_bytes` showed a follower that still had the rows in memory. It later writes its segment, and deletes it in the next round of upkeep.
In both failures that we traced, the first file was on a node that had not been emptied. No row is lost or counted twice.

**Fix.** The test waits until every replica has flushed before it empties the node. Its assertions are as before.
