# An entry in flight as the disks filled stopped its group

**Found by** reading, after a `DROP` on [full disks](../full-disks.md) timed out in one run of seven.

**How it showed.** The group committed nothing more, however small, until there was room. No data was lost.

**Cause.** The leader logged a large entry before it heard that its followers were full. They dropped it, and all later entries waited behind it.

**Fix.** A full follower takes such entries if no majority has room and it has all that is committed. The leader then adds no more of them, and a follower that lags takes none.

**Cost.** What was in flight comes out of that follower's last room.

**Test.** `entries_in_flight_as_the_disks_fill_do_not_block_the_small_ones` in `replication`, which fails without the fix.
