# A view that is created over a bad row which then expires cannot be healed

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model.

**How it shows.** A new view joins one with a retention to a large stream. A bad row expires during the fill, before its match is read. The view gives `22012` for good, even after the `UPDATE`.
Two of five shapes of source did so before that fix, and all five do now.

**Cause.** The reader's clock runs once its own import is done. The join has yet to meet the row, so no error stops the clock, and the correction is dropped as late.

**Fix.** [One clock for a view](../view-clock.md). It stands still until an epoch has served the new view without error.

**Test.** `a_new_reader_heals_of_a_row_whose_match_its_fill_met_after_the_retention` in `views`.
