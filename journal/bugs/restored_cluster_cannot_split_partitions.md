# A restored cluster could not split its partitions

**How it showed.** In a random life of a stream with a retention, `ALTER SYSTEM SET partitions` followed a restore. A development build
failed an assertion in every attempt, and the statement ended in `40003`.

**Cause.** The restored summary of expired rows declared that its keys' hashes place it. A backup puts each region's in any partition, as its readers ask them all.

**Fix.** It goes to its parent's first child.

**Test.** `a_restored_summary_of_expired_rows_outlasts_a_split_of_partitions`.
