# A deleted value stayed the maximum of a view that got a retention

**Found by.** An independent test of views, run by a model.

**How it showed.** A `DELETE` fell in the epoch in which `CREATE OR REPLACE` gave a deferred view its first retention.
The deleted value stayed the group's maximum for good.

**Cause, fix and cost.** A view with a retention does not defer, so the plan lost its key. The rest is
[as for a new reader](delete_while_view_on_deferred_view_is_created.md). Making corrections wait for fills would have
mended only that one, since there is no fill here.

**Test.** `a_correction_waits_for_deferred_rows_in_the_epoch_that_ends_their_deferral`.
