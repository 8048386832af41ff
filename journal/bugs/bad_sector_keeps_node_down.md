# A bad sector in a checkpoint kept its node down

**Found by** an independent test of disks, run by a model.

**How it showed.** One block of a region's `.tail` file gave `EIO`. The node aborted at every start, and named no file.

**Cause.** As in [bad_sector_is_never_repaired](bad_sector_is_never_repaired.md), that did not count as damage, and any other error fails the start.

**Fix.** It counts, and the error names the file. The node starts, and that replica is mended. A bad sector that the log itself meets as it
opens still stops the start.

**Test.** `a_file_that_the_device_cannot_read_is_damaged` in `storage`.
