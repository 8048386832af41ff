# `recover` left part of an UPDATE

**Found by.** An independent test of the operator's tools, run by a model. It was a known issue.

**How it showed.** Of 1,000 rows that one statement changed, 328 had the change.

**Cause.** Each partition went on from its own last version.

**Fix.** Those that are further on than the common epoch stage the difference back to it. [The
design](../recovery.md) has the rest.

**Cost.** The `UPDATE` is lost whole, as are later ones that the survivors had.

**Test.** `uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once` and
`a_difference_has_exactly_the_keys_that_differ`.
