# After `recover`, nodes answered from lost epochs

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** Two nodes confirmed writes to a table that no longer existed. When the new epochs reached the old
numbers, they answered from the old records.

**Cause.** Epochs were numbered on from the survivor's last, and nodes keep records and catalogs by number.

**Fix.** Epochs, attempts and catalog versions go on from the next multiple of 10¹². [The design](../recovery.md)
has the rest.

**Cost.** Epoch numbers jump.

**Test.** `a_survivor_that_is_behind_halts_and_then_uses_no_lost_number_again` and
`uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once`.
