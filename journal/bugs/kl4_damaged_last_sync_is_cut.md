# Damage to the last write passed for a torn one

**Found by** a review of the code, and shown by an independent test of disks, run by a model.

**How it showed.** A single node lost power just after a write was acknowledged, and one byte of that write was changed. The row was gone, with no error.

**Cause.** Only the marker after a sync tells damage from a tear, and the marker was not synced.

**Fix.** It gets a sync of its own after entries of a group that has one voter, before they are acknowledged. Other groups need none: a replica
whose end was cut is on probation, like an old disk. Calling every torn end damage would ruin single nodes at ordinary power cuts.

**Cost.** Two syncs for each write in a cluster of one node, and in a group that `recover` has left with one voter.

**Test.** `the_marker_after_a_sole_voters_entries_is_synced_too`, with `no_flipped_byte_of_the_last_sync_passes_for_a_torn_write` for what a marker does, in `replication`.
