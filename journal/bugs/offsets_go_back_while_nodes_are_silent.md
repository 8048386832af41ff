# The listed offsets went back while nodes were silent

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** With three nodes of six frozen, partitions were listed at 0. A source that started there doubled their records.

**Cause.** The list was made from whichever nodes answered.

**Fix.** Unless all nodes answer, a replica of each region is asked once it has caught up. If that fails, the offsets are NULL.

**Other ways.** The first fix asked that every region have a leader, and that all live nodes answer. The test failed: a node that has just woken leads again before it counts as live.

**Cost.** A request of format 5. Until then they are NULL while any node is away.

**Test.** `no_offsets_are_listed_that_a_silent_node_may_be_past` (`tests/kafka/stops.rs`).
