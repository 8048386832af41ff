# A backfill took the log's last room

**Found by** an independent test of full disks, run by a model.

**How it showed.** One view that was too large for the disks stopped the cluster, and could not be dropped.

**Cause.** Its slices were logged whatever their size.

**Fix.** [That of views' changes](views_changes_take_the_logs_last_room.md).

**Cost.** The backfill waits with the room that it has taken, so writes get `53100` until its view is dropped.

**Test.** `a_view_whose_backfill_does_not_fit_can_be_dropped` (limits). The finder's script showed the bug without the fix, and held with it. On a build from before the fix, the test in `limits` had not ended after 170 s, though it takes under a minute.
