# A split took the log's last room

**Found by** an independent test of the core, run by a model.

**How it showed.** Partitions were split on nearly full disks. Reads and `DROP` then got no answer.

**Cause.** The copies were logged whatever their size.

**Fix.** [That of views' changes](views_changes_take_the_logs_last_room.md).

**Cost.** The split waits with the room that it has taken.

**Test.** `a_split_that_does_not_fit_waits_until_a_table_is_dropped` (limits). The finder's script showed the bug without the fix, and held with it. The test fails on a build from before the fix.
