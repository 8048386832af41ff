# Adding a node deleted the only copy

**Found by** an independent test of disks, run by a model.

**How it showed.** One applied entry in a single node's log had a wrong byte. A second node was added, and the region was gone.

**Cause.** Any failed read of the log emptied the replica, unless it was the only member. The empty newcomer counted as a member.

**Fix.** An unreadable entry that the machine has already taken is dropped after a checkpoint, and the newcomer gets that. A read that
fails for another reason than damage is tried again. [The design](../damage.md) has the rejected fixes and the cost.

**Test.** `the_only_copy_outlives_a_damaged_entry_that_a_newcomer_needs` in `replication`.
