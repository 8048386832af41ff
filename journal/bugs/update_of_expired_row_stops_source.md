# An update of an expired row stopped its source

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** The event had a placeholder, and its row was past the retention.

**Cause.** The lack of the earlier row was met before the row's age.

**Fix.** The age of the key comes first.

**Cost.** None.

**Test.** `only_accept_ends_a_stop_and_an_expired_row_causes_none` (`tests/kafka/events.rs`). Only the finder's script was seen to fail without the fix.
