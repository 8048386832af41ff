# On full disks, `DROP` waited for an epoch that never came

**Found by** an independent test of disks, run by a model.

**How it showed.** The disks filled while a stream with a view was written. `DROP TABLE` of another table timed out, and no epoch committed again.

**Cause.** Every attempt took in the last saved rows, and had no room for their changes to the view.

**Fix.** An attempt that finds the disks full is followed by one that pins nothing, as if every region lagged. That commits definitions and moves time on,
so truncated and expired rows can go too. Those who wait for their rows are still told why. The first version looked for `53100`,
which an owner turns into `40001`, and so changed nothing.

**What is left.** An epoch without rows still fails if time alone changes a view by more than 4 KiB in a partition.

**Cost.** Meanwhile `lagging_regions` counts every region.

**Test.** `a_drop_commits_while_saved_rows_wait_for_room` in `limits`.
