# An INSERT from an earlier epoch ran again without end

**Found by.** An independent test of the core, run by a model.

**How it showed.** Deleted rows were put back with `read_epoch` and `INSERT ... SELECT`, after their keyed table had
gained a column. The statement ran until its timeout.

**Cause.** It was bound by the old epoch's definitions, refused as outdated, and bound in the same way again.

**Fix.** Its rows go to the table as it is now, with NULL in the new columns. If the table has been dropped, or
`ON CONFLICT` would empty a column that it does not name, it gets `55000` at once.

**What stays.** Such a statement cannot name a table or column that is newer than that epoch.

**Cost.** None.

**Test.** `rows_are_put_back_from_an_epoch_in_which_their_table_was_narrower`.
