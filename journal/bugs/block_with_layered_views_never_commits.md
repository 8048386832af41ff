# A block with a view of its own view never committed

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** Every `COMMIT` gave `40001`, with no rival.

**Cause.** The block's statements saw its new views as live. The meta group saw them as being filled, and refused
those as sources.

**Fix.** `with_changes_of` applies the changes as the statements did, and marks the views as unfilled only at the end.
They are then filled in one cohort. Giving one up also gives up those that read it.

**Not taken.** Refusing with `0A000`: drivers put whole migrations into one transaction.

**Cost.** None.

**Test.** `view_blocks.slt`.
