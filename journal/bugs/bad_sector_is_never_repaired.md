# A bad sector was never repaired

**Found by** an independent test of disks, run by a model.

**How it showed.** One block of a segment gave `EIO`. Scans failed with `58030`, the cluster said healthy, and a node with a new disk never caught up.

**Cause.** Each reader decided for itself what damage is, and none counted an error of the device.

**Fix.** One function judges every failed read of a stored file, and counts `EIO`. Segments, checkpoints, view state, the log's entries and
the sender of a checkpoint all use it. That is safe only because [finding damage no longer deletes anything](../damage.md). An error that would have passed now costs a repair.

**Test.** `a_file_that_the_device_cannot_read_is_damaged` in `storage`.
