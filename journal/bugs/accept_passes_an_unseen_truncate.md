# `ACCEPT` passed a `TRUNCATE` that nobody had seen

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** The operator mended an option and then ran `ACCEPT`, as the manual says. The source had met the next stop in between.

**Cause.** Any `ALTER SOURCE` ended a stop.

**Fix.** Only `ACCEPT` does.

**Cost.** None. `ACCEPT` still means whichever stop there is, so it must not be sent twice unseen.

**Test.** `only_accept_ends_a_stop_and_an_expired_row_causes_none` (`tests/kafka/events.rs`). Only the finder's script was seen to fail without the fix.
