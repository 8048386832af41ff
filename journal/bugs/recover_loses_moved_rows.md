# `recover` lost and doubled rows that were being moved

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** No client had written for a while. Of 6,000 old rows, 1,344 were lost and 1,339 doubled.

**Cause.** A move deletes rows in one region and shows them in others. Some regions had logged their half, and the
others' halves were lost.

**Fix.** Regions undo the intents that were enacted after the common epoch, and abandon the open ones. A move that
was under way is rejected, and movers forget how far they had come. [The design](../recovery.md) has the rest.

**Cost.** The rows are moved again.

**Test.** `uneven_survivors_keep_no_half_of_a_move` and
`a_rewind_hides_the_rows_that_arrived_after_its_epoch_or_were_still_to`.
