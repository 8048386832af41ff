# `recover` brought back a table that regions then deleted

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A table that was dropped in the lost epochs was listed again. It confirmed some writes, and a
minute later every read failed.

**Cause.** The regions that had heard of the `DROP` kept refusing and purging the table, and `recover` did not ask
them.

**Fix.** A table that any region knows to be dropped is dropped again.

**Cost.** None.

**Test.** `a_survivor_that_is_behind_halts_and_then_uses_no_lost_number_again` and
`uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once`.
