# An analyst's failing view showed expired rows to everyone

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** The owner's stream, and the owner's view of the last hour, counted a row that was past the hour.

**Cause.** Queries went by the stream's hold, and by the view's stopped clock.

**Fix, in part.** A stream hides its held rows. **The view still shows them:** [hiding those was built, and taken back](../hidden-rows.md#what-failed).

**Cost.** Finding the bad row takes `SET read_held = on`. It takes effect when the upgrade finishes.

**Test.** `held_rows_are_seen_and_changed_only_by_those_who_ask` (`tidemark/tests/keeping/expiry.rs`). It was written with the fix, and only the script was seen to fail.
