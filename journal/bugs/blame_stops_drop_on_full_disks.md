# Disks that filled one after another stopped all epochs

**Found by** a test of [full disks](../full-disks.md), which failed on a busy machine.

**How it showed.** `DROP` got `40003`, and nothing expired. No data was lost.

**Cause.** Each owner that reported full disks was passed over for two seconds. So the attempt that needs no room went to the node
whose disk had filled first, which lacked the last version.

**Fix.** A failure for want of room blames nobody.

**Test.** `drop_and_expiry_free_room_while_views_of_now_have_none` in `limits`.
