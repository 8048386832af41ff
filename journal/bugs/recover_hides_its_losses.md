# A second run of `recover` said that nothing was given up

**Found by.** An independent test of upgrades and `recover`, run by a model.

**How it showed.** The command was interrupted, and run again. It said that no replica was given up, though a view had lost its history.

**Cause.** The node finishes a recovery without its caller, and the report was only in the reply.

**Fix.** The last step stores the report in the meta group, and the node logs it. Each later run prints it first, with its age.

**Cost.** The meta group keeps one report. A run that has work of its own repeats the last one too, however old.

**Test.** `uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once` (healing) runs the command twice.
