# Open transaction outlasts revoke

**Found by.** An independent test of rights, run by a model.

**How it showed.** A transaction pointed an inner view at a table, and read on through the outer one after a `REVOKE`.

**Cause.** The check walked through the stored views, and the plan through the draft's.

**Fix.** That of [the older epoch](older_epoch_outlasts_revoke.md). A query that is not yet committed also needs its author's own rights.

**Cost.** None.

**Test.** `a_view_that_a_block_replaces_reads_with_that_blocks_rights` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
