# A damaged checkpoint took the only copy of the log with it

**Found by** a review of the journal, and shown by an independent test of leads, run by a model.

**How it showed.** Node 1 restarted with a wrong byte in a checkpoint, while node 3 was behind and node 2 had lost its disk. 100 rows that node 1's log held were lost.

**Cause.** A replica whose checkpoint did not open wiped its log and files at once.

**Fix.** It keeps both, votes, and can lead until another voter has its log. If only a replica without a vote has it, `recover` picks that one.
[The design](../damage.md) has the rejected fixes and the cost.

**Test.** `a_replica_with_a_damaged_checkpoint_passes_on_the_only_copy_of_its_log` in `replication`.
