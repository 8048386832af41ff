# No rows went cold on a nearly full disk

**Found by** an independent test of the cold tier, run by a model.

**How it showed.** A disk fell under its limit while the store was away. The store returned, and the rows stayed.

**Cause.** The entries of an upload were refused for space, as writes are.

**Fix.** A region takes them however little room is left, as the meta group does the commit of an epoch without rows.

**Cost.** They use some of the log's last room.

**Test.** [The script](../../scripts/bugs/mended/nearly_full_disk_stops_rows_going_cold.py), which showed the bug without the fix.
