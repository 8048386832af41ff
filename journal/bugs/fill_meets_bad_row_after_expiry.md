# A view that is created over a bad row which then expires cannot be healed (open)

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model.

**How it shows.** A new view joins one with a retention to a large stream. A bad row expires during the fill, before its match is read. The view gives `22012` for good, even after the `UPDATE`.
Two of five shapes of source did so before that fix, and all five do now.

**Cause.** The reader's clock runs once its own import is done. The join has yet to meet the row, so no error stops the clock, and the correction is dropped as late.

**Fix.** None was tried; [a related bug's](passing_error_of_fill_counts_late_change.md) would cover it. The fix that widened it stays, as the old bug was worse:
in the finder's load, late changes had silently counted in 871 of 2,145 groups, and now in none of 2,092. This one gives an error, in a view that has no history to lose.

**Test.** [The script](../../scripts/bugs/open/fill_meets_bad_row_after_expiry.py) is an expected failure.
