# A short restart stopped a source for tombstones

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** The topic was compacted, transactional, and quiet for longer than its `delete.retention.ms`.

**Cause.** When the reader had [last seen the end](compacted_tombstone_is_missed.md) was kept only in memory.

**Fix.** That time is saved with the place.

**Cost.** A field of format 5. An idle reader of a compacted topic writes eight times within that retention.

**Test.** `the_time_for_which_a_topic_went_unread_outlasts_a_restart_and_a_new_mark` (`tests/kafka/stops.rs`). Only the finder's script was seen to fail without the fix.
