# The first epochs after an outage had the time from before it

**Found by** `time_catches_up_when_the_few_survivors_of_a_recovery_restart`, which failed in 8 of 180 runs on a busy machine.

**How it showed.** Two `FLUSH`es after a restart, `now()` was still that of the last epoch before the stop. The next epoch, a second later, was right.

**Cause.** A new coordinator waited only for the partitions' leaders to report. Until most clocks are heard, time runs on from the last epoch. A first guess was that the catching up
then counted as a leap, since a probe saw it only after 6 s. That probe also read `system.nodes`, which was waiting for the dead nodes.

**Fix.** If that time is over 5 s from the coordinator's own clock, no attempt begins until most clocks are heard, or the silent nodes count as down. An ordinary election waits for no clock.

**Test.** `after_an_outage_there_is_no_time_until_most_clocks_are_heard_or_down` (cluster).
