# A change event with an odd value was skipped

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** An update with `1E+400` went to the rejects, with no stop.

**Cause.** To tell whether it was an event, the whole record was parsed, and that failed too.

**Fix.** Only its `op` is read.

**Cost.** None.

**Test.** `only_accept_ends_a_stop_and_an_expired_row_causes_none` (`tests/kafka/events.rs`). Only the finder's script was seen to fail without the fix.
