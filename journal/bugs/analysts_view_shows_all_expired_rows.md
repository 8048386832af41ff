# An analyst's failing view showed expired rows to everyone

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** The owner's stream, and the owner's view of the last hour, counted a row that was past the hour.

**Cause.** Queries went by the stream's hold, and by the view's stopped clock.

**Fix.** [Ordinary reads hide held rows](../hidden-rows.md).

**Cost.** Finding the bad row takes `SET read_held = on`. It takes effect when the upgrade finishes.

**Test.** `held_rows_are_seen_and_changed_only_by_those_who_ask` (`tidemark/tests/keeping/expiry.rs`). It was written with the fix, and only the script was seen to fail.
