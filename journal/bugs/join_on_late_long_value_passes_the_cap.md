# A join passed the memory cap on one long value

**Found by.** Reading, and then an independent test of crashes, hangs and memory, run by a model.

**How it showed.** One text of 500 kB, late on a join's larger side, matched 4,000 rows. A node of 512 MiB passed 1 GiB.

**Cause.** DataFusion fixes the rows of a batch when a partition of a join starts, and that went by the first batch. Later
batches were reserved for by their mean width.

**Fix.** A partition runs in stints, which share the build side (`query/src/joining.rs`). A stint ends before a batch whose widest
row calls for far fewer or far more rows. So the query gets its answer, in the same order.

**Wrong turns.** Reserving rows times the longest value would refuse ordinary queries for one long comment. Only ever making
batches smaller would run the rest of a large table six rows at a time. Neither was built.

**Cost.** Not measured. A join that must find its build side's unmatched rows starts 16 stints for each partition, needed or not. After
about four long values in one partition it stays at small batches, and any other join does after about 120.

**Test.** `a_long_text_late_in_a_join_reaches_all_its_matches_within_the_cap`.
