# A join without an equality gave rows three times when it spilled

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `LEFT JOIN` on `BETWEEN`, whose left side was larger than the memory for queries, gave 9,000 rows
for 3,000.

**Cause.** DataFusion's nested-loop join has a fallback for too little memory, which is on wherever there is a disk.
In it each thread decides alone which rows had no match. It also runs the build side a second time.

**Fix.** Every nested-loop join runs in a context without a disk, while its inputs keep theirs. Short of memory it
gets `53200`, after the usual second, frugal plan.

**Not taken.** One thread for the join: the fallback would still lose unmatched right rows, and read its build side
twice.

**Cost.** Such a join no longer spills, not even an inner one, which was right in the tests. The side that it reads
first must fit in memory.

**Test.** `a_range_join_that_is_short_of_memory_is_right_or_refused`.
