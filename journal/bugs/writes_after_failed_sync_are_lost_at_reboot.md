# Writes after a failed sync are lost at the next reboot

**Found by.** An independent test of suspected bugs, run by a model.

**How it shows.** Three nodes' thin volumes share a pool that is briefly full. Each node stops at its failed sync, restarts, and confirms 50 writes. After a reboot all three logs are damaged.

**Cause.** Linux keeps the pages of a failed write as clean. The start read them, its sync wrote nothing, and the log went on behind a hole.

**Fix.** A start reads the log's last files both through the page cache and by direct I/O. If the disk differs or fails, the cached bytes go to a new file, which takes the old one's place. All other files of a node are written once, and named only after a sync that succeeded.

**Failed attempt.** The usual cure is to drop the file's pages and read what the disk has. On ext4 under Linux 7.3 the failed blocks then gave `EIO`, and so did the page that they share with confirmed entries. All three nodes set their logs aside at once, which was worse than the bug.

**Test.** `scripts/bugs/mended/writes_after_failed_sync_are_lost_at_reboot.py`.

**Cost.** A start reads up to 64 MiB twice. After a failed sync it needs room for a copy of up to 32 MiB. A file system without direct I/O gains nothing.
