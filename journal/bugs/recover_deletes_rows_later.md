# Rows vanished some time after `recover`

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A table of 40 rows became one of 9, 13 or 49, with no statement, and its view kept 40.

**Cause.** Regions kept the tombstones of a lost epoch. They took effect when the new epochs reached its number.

**Fix.** Regions undo what was enacted after the common epoch, and take back the write that brought the new rows.
Skipping epoch numbers alone would have made the tombstones take effect at once. [The design](../recovery.md) has
the rest.

**Cost.** The `UPDATE` may be lost, whole.

**Test.** `later_guarded_writes_go_with_their_names_and_later_deletions_are_undone` and
`uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once`.
