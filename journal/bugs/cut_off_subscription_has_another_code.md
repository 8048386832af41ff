# A subscription that was cut off could end with the wrong code

**Found by.** The existing test `a_subscription_fails_when_its_node_is_cut_off`, which began to fail in a third of its runs once
its set-up [committed in one step](known_kw2_block_commits_in_part.md).

**How it showed.** The subscription ended with `57P03`, where the manual says `40001`.

**Cause.** Only the wait for an epoch gave `40001`. One that was in the middle of an epoch passed on the error of its read.

**Fix.** That error becomes `40001` too.

**Cost.** None.

**Test.** The same, unchanged. It meets the race only in some runs: 5 of 15 failed before, and none of 30 after.
