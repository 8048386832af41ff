# A query tests one table's condition on the other side of a join, and fails (open)

**Found by** an independent test of old views with `NOT EXISTS`, run by a model. The last release has it too.

**How it shows.** `SELECT t.k FROM t JOIN u ON u.k = t.k WHERE 100 / t.k > 7` gets `22012` if only `u` has the key 0. PostgreSQL answers it. No wrong row was seen.

**Cause.** From reading: DataFusion's `PushDownFilter` copies conditions across a join's equal keys, even those that can fail.

**Fix.** None was tried, as there was no time left to test a change to the planner.

**Test.** [The script](../../scripts/bugs/open/join_copies_failing_condition.py) is an expected failure.
