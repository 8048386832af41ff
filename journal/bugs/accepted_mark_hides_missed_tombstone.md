# A new mark hid a missed tombstone

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** After `ACCEPT` of a forgotten group, a deleted row stayed in silence.

**Cause.** The mark's time also stood for when the topic was last read.

**Fix.** That time has [a field of its own](short_restart_stops_compacted_source.md), which a new mark leaves as it is.

**Cost.** None more.

**Test.** `the_time_for_which_a_topic_went_unread_outlasts_a_restart_and_a_new_mark` (`tests/kafka/stops.rs`). Only the finder's script was seen to fail without the fix.
