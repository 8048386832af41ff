# A recovery stalled a split for good

**Found by.** An independent test of faults, run by a model.

**How it showed.** After `recover` in the seconds between founding new regions and using them, the split never ended and no node was ready.

**Cause.** `recover` passes over unused regions. Their other founders came back empty, so they elected no leader, and nothing began another round.

**Fix.** A recovery takes them out of the placement. They are placed and founded again, in a later round.

**Cost.** None. They have no writes.

**Test.** `a_recovery_keeps_one_split_and_lets_another_finish`.
