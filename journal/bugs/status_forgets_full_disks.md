# `status` stopped naming disks that had no free byte

**Found by** CI, where `a_full_disk_refuses_writes_and_recovers` waited in vain for `status` to name three full disks.

**How it showed.** Some seconds after all disks filled in one leap, `status` named none of them. It said that the meta group "cannot be
reached, or has lost its data", and that the nodes were catching up or down. A copy of the test that kept asking for 25 s showed this in 9 runs of 12.
The test nearly always passed, since it asked in the first second.

**Cause.** A node whose log cannot be written stops reporting, and cannot vote. `status` knew of space only from the reports to the
meta leader. Without a leader it assumed that every node had room, and a new leader had no report from a silent node.

**Fix.** `status` asks each node that is down or catching up whether it is short of space. Having such nodes go on reporting was not tried:
their silence is what moves work away from them.

**A second cause, in the test.** With the fix, the test still failed in 2 runs of 69. A record of one failing run's disk showed why.
Just after it was filled, a node gave up its reserve of 20 MiB and a dead log file, and had 54 MiB free. It is short below 40 MiB, so `status` was right.
The test now takes such room again while it waits, and demands the same three names. The log that CI kept was cut, so it does not tell which of the two causes it met.

**Cost.** One more message between nodes. `status` takes up to 0.5 s longer while a node is paused or cut off.

**Test.** `status_names_full_disks_while_the_meta_group_has_no_leader` (limits), which fails without the fix.
