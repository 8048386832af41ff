# After `recover`, views were rebuilt from a replica that had missed it

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Of four nodes, two were lost and one had restarted. In two runs of three, the rebuilt views counted rows that had been taken back, for good and in silence.

**Cause.** A stranded region can have two survivors. One is revived, and the other gets the halt and the rewind only with a checkpoint, up to a second
later. The first new epoch's ends lie before both, so that replica had reached them, and was pinned and scanned. Only upkeep asked whether a replica was of the epoch's era.

**Fix.** Pins, fills, queries and backups ask that too (`Replicas::region_at`), and turn to another replica.

**Cost.** A read of a stream at an epoch from before the recovery, as in a transaction that was open, now fails with `40001`. It could miss the writes that were taken back.

**Test.** `views_are_not_rebuilt_from_a_replica_that_has_missed_the_recovery` (healing). The fault is a race, so it makes three recoveries.
