# A backlog of a moment refused a block's TRUNCATE at its commit

**Found by** an independent test of [the fix that counts a backlog as history](fill_loses_backlogs_expired_rows.md), run by a model. That fix had made it common.

**How it showed.** A view with a retention fell behind between a block's `TRUNCATE` and its `COMMIT`. The commit got `55000` and the advice to say `forget_expired`, though a repeat worked.

**Cause.** The statement chooses between a fill and a `DELETE`, and the commit judges the fill again. Only a statement that stood alone then fell back to the `DELETE`.

**Fix.** Such a commit gets `40001`, like any other that has become impossible since its statements ran. The repeat chooses anew.

**Cost.** The client must still send the block again.

**Test.** `a_block_is_sent_again_if_a_view_falls_behind_after_its_truncation` in `keeping`.
