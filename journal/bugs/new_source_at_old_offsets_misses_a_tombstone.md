# A new source at old offsets missed a tombstone

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** It was created at the offsets of an earlier one, after Kafka had dropped a tombstone. The row stayed.

**Cause.** Its place counted as read at its creation.

**Fix.** If the record before a given offset is gone, or older than `delete.retention.ms`, a gap in what the topic had then stops the source.

**Cost.** A field of format 5. A transaction's marker is a gap too.

**Test.** `a_new_source_at_old_offsets_stops_if_a_tombstone_may_be_gone` (`tests/kafka/stops.rs`). It was seen to fail without the fix.
