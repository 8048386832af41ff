# A block's `TRUNCATE` of another table lost a row at a reader's entrance

**Found by** an independent test of the fixes for views, run by a model. No release has the bug.

**How it showed.** A block truncated a table that a reader of a view with a retention joins. Before its `COMMIT`, a row with a text of 1 MB arrived, waited at the entrance
of the readers' cohort, and expired. The `COMMIT` succeeded, and the reader lacked that row for good.

**Cause.** [An attempt to keep such texts under the memory cap](long_text_behind_retention_passes_the_cap.md) made rows wait there. Only the statement counted them as history.
The fill at the commit did not, and discarded the queue.

**Fix.** That attempt was undone, so long texts no longer wait there.

**Cost.** The bug that it had mended is open again.

**Test.** `a_row_behind_long_texts_outlasts_a_blocks_truncation_of_another_table` in [`entrances.rs`](../../crates/tidemark/tests/keeping/lives/entrances.rs). On a build with the attempt, the `COMMIT` succeeds and the row is missing.
Now the `COMMIT` gets `55000` and changes nothing, and the same `TRUNCATE` succeeds when it is sent again.
