# A resent UPDATE counted twice after `recover`

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** Of 40 named updates that were sent again, 10 were applied twice and 4 not at all.

**Cause.** A write's name is in a region and its effect in partitions. Either could survive without the other.

**Fix.** Both are taken back to the common epoch. A region remembers its latest guarded writes in order to free
their names. [The design](../recovery.md) has the rest.

**Cost.** Up to 256 KiB for each region.

**Test.** `uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once` and
`later_guarded_writes_go_with_their_names_and_later_deletions_are_undone`.
