# A failing fill that spans an upgrade cannot be healed

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model.

**How it shows.** The last release is filling a reader of a view with a retention, and has met a bad row. The row expires, and the node is upgraded before the fill ends.
The view then gives `22012` for good. The build before that fix healed it; the last release by itself does not.

**Cause.** From reading: the last release stores no clock for a fill, so the new one takes the last epoch's time, which is past the row's expiry.

**Fix.** [One clock for a view](../view-clock.md). The upgrade starts such a fill again, by that clock.

**Test.** `an_upgrade_stops_it_at_the_last_epoch_and_starts_its_fills_again` in `meta`. It was not tried with the earlier release's program.
