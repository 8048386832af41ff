# A source missed a tombstone that compaction had dropped

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Restored from a backup older than `delete.retention.ms`, a table kept a deleted row, at a lag of 0.

**Cause.** Every gap in the offsets passed.

**Fix.** A keyed table's source stops at a gap in a compacted topic, if what is unread may be older than that time. It goes by when it last saw the end, and its last record's timestamp.

**Other ways.** The last record's timestamp alone would stop every first reading of an old topic.

**Cost.** A transaction's marker is a gap too, so after such an outage it may stop needlessly.

**Without the right `DescribeConfigs`** it first passed every gap. Now it waits at one, and names the right. A source that 0.3.0 created did not need it, so it goes by Kafka's default of a day, and misses a tombstone that is kept for less.

**Test.** `a_source_stops_if_a_tombstone_may_have_gone_unread` (`tests/kafka/stops.rs`), and `a_keyed_source_that_may_not_ask_how_long_tombstones_stay_waits_at_a_gap` (`rights.rs`), which was seen to fail without its fix.

**Closed.** A source of 0.3.0 now waits at a gap like any other, and names the right. The exception was deleted, so the test in `rights.rs` covers both.
