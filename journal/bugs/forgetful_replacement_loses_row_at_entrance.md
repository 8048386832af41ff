# Replacing a reader's other source lost a row at that reader's entrance

**Found by** an independent test of the fixes for views, run by a model. No release has the bug.

**How it showed.** Long texts waited at the entrance of the readers of a view with a retention, and a short row expired behind them. Another source of one reader was then
replaced `WITH (forget_expired)`. That reader had 0 for good where its sibling had 100, and was not listed as outdated. Nothing was suspended.

**Cause.** [An attempt to keep such texts under the memory cap](long_text_behind_retention_passes_the_cap.md) made rows wait there. A replacement counted them as history only
without `forget_expired`, so the reader was filled again instead of keeping its state.

**Fix.** That attempt was undone, so long texts no longer wait there.

**Cost.** The bug that it had mended is open again.

**Test.** `a_row_behind_long_texts_outlasts_a_forgetful_replacement_of_another_source` in [`entrances.rs`](../../crates/tidemark/tests/keeping/lives/entrances.rs). On a build with the attempt, the row is missing.
