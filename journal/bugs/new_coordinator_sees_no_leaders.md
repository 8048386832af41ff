# A new coordinator called regions leaderless

**Found by** `a_new_coordinator_raises_no_false_alarm_and_stays`, which failed once on a busy machine. At a load of 110 it failed in 9 runs of 60.

**How it showed.** Just after the coordinator got SIGTERM, `system.regions` had no leader for the regions that it had led.

**Cause.** It hands over those regions and the meta group together. A coordinator bridges a handover with the old leader's last report, but the new one
had never had such a report. If the heirs reported before their elections ended, nobody claimed those regions for 200 ms.

**Fix.** In its first 1.5 s, a coordinator describes the groups only once each has a leader. That is as long as it bridges any other handover.

**Cost.** If a group really has none, `status` and `system.regions` wait until then.

**Test.** That test, unchanged, and `a_new_leader_waits_a_while_for_the_groups_that_nobody_has_reported` in `cluster`.
