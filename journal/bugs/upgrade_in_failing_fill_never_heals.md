# A failing fill that spans an upgrade cannot be healed (open)

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model.

**How it shows.** The last release is filling a reader of a view with a retention, and has met a bad row. The row expires, and the node is upgraded before the fill ends.
The view then gives `22012` for good. The build before that fix healed it; the last release by itself does not.

**Cause.** From reading: the last release stores no clock for a fill, so the new one takes the last epoch's time, which is past the row's expiry.

**Fix.** None was tried. The view is new, so it can be dropped and created again.

**Test.** None in CI, which has no binary of the last release.
