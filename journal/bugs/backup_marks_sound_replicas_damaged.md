# A slow backup marked sound replicas as damaged

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** During a backup, six nodes were added and removed again. All three replicas of a region then counted as damaged, and its tables gave `40001` until the next scrub.

**Cause.** The backup [missed the files of a replica that had moved away](backup_fails_when_replicas_move.md). The node looked the culprit up by its group,
and so blamed the replica that had come back. The command then asked the other two nodes, which did the same.

**Fix.** Only the replica that was read is blamed. Shorter reads still go by the group: each asks one node, and a replica would have to leave and return within it.

**Cost.** None.

**Test.** `a_replica_is_not_blamed_for_the_files_of_an_earlier_one` (node).
