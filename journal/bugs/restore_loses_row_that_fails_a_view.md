# A restore lost the row that a view failed on

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A backup had a view that failed on a held row. If the restore's last step fell within a running epoch, the
row was gone from the table, and the view failed for good.

**Cause.** That epoch had no views, and so no errors. Its commit judged the newest catalog, which had them, and ended the hold.

**Fix and cost.** [As for a replacement](replaced_view_fails_on_a_vanished_row.md): the epoch's own catalog must allow the end too.

**Test.** `an_epoch_that_began_during_a_restore_ends_no_hold`.
