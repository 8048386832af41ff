# Cold rows could not be read while one disk was full

**Found by** an independent test of backups and the cold tier, run by a model.

**How it showed.** A plain sum got `53100`, though two replicas had room.

**Cause.** A node fetches objects to its disk, and a task's `53100` ended its query.

**Fix.** [The task goes to another replica](spill_fails_on_one_full_disk.md).

**Cost.** None.

**Test.** [The script](../../scripts/bugs/mended/cold_read_fails_on_one_full_disk.py), which showed the bug without the fix.
