# A fresh bad row has right readers listed as outdated

**Found by** an independent test of the fixes for views, run by a model.

**How it shows.** A view with a retention computes over a `UNION ALL` of aggregates, and a reader is suspended. A fresh row fails the view, and is deleted. Both readers are right, and stay listed. One shape of 26 did this.

**Cause, from reading.** It came with the listing of readers after [a late bad row](late_bad_row_fails_view_of_lagging_reader.md). `passes_thawed` blames any error behind a union while changes are parked, whatever the rows' times.

**Fix.** [One clock for a view](../view-clock.md). No reader can count what its view did not show, so the listing is gone.

**Test.** Every test in `keeping/late.rs` ends by checking that no view is listed.
