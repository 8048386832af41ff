# A deleted value stayed a group's maximum

**Found by.** An independent test of views, run by a model.

**How it showed.** A `DELETE` fell in the first epoch of a new view that reads a deferred aggregate. It succeeded, and
the deleted 9,999 stayed the maximum for good.

**Cause.** A correction must wait while rows of its stripe are deferred. Readers told the owners of those stripes only for
the keys that the plan can defer by. The new plan had lost the key, so the correction was judged against groups that
lacked the waiting rows, and the drain then brought the deleted value in.

**Fix.** Every owner hears of every deletion from a stream that has aggregates or tops. If its rows wait by a key that
the plan lacks, it postpones the correction, and drains them in that epoch.

**Wrong guess.** The finder also blamed the test of which stripes have rows. That uses the stored key, and was right.

**Cost.** A small letter to each partition for each batch of deleted rows, and one more epoch for a correction that meets such a change.

**Test.** `a_correction_waits_for_deferred_rows_in_the_epoch_that_ends_their_deferral`.
