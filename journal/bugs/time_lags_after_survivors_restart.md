# `now()` lagged once the few survivors of a `recover` had restarted

**Found by** the model that took out [an unsafe rule against it](two_clocks_of_five_expire_all_rows.md).

**How it showed.** Three of five nodes were lost, and the meta group kept two members. Those were stopped for 12 s after `recover`, and `now()` then stayed 13 s behind.

**Cause.** Time catches up only by the clocks of most nodes, and the lost ones still counted.

**Fix.** A recovery logs the nodes that it went on without. Their clocks are not awaited until the meta group has logged that they are back. No timer is involved, so no cut can bring this about.

**Cost.** Until then the survivors alone can move time.

**Tests.** `time_catches_up_when_the_few_survivors_of_a_recovery_restart` (healing), seen to fail without the fix, and
`nodes_that_a_recovery_gave_up_do_not_hold_time_back_after_a_restart` (cluster).
