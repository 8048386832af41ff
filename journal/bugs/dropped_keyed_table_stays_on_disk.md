# A dropped keyed table stayed on disk

**Found by.** An independent test of the core, run by a model.

**How it showed.** If no other keyed table or view changed after a `DROP`, the table's files stayed for good.

**Cause.** A partition learns that a version has committed only from the next one, so checkpoints kept the version before the drop. Also, a checkpoint was due only after a new entry, so one that had the table as history was never replaced.

**Fix.** An owner whose base is pending and has dropped arrangements stages a version even if it is empty. A checkpoint is also due when the history in the last one has passed. The entry is of a kind that 0.3.0 applies alike.

**Cost.** One small entry for each partition after a drop, and one more checkpoint when a partition falls quiet. Rows that a partition's last `DELETE` took still wait for its next change.

**Test.** `a_keyed_table_and_its_view_give_their_room_back_though_nothing_changes_afterwards` and `a_checkpoint_whose_history_has_passed_is_replaced_without_a_further_entry`.
The first fails against the program of 0.3.0. The second was not run without the fix.
