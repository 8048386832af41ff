# A query tests one table's condition on the other side of a join, and fails

**Found by** an independent test of old views with `NOT EXISTS`, run by a model. The last release has it too.

**How it showed.** `SELECT t.k FROM t JOIN u ON u.k = t.k WHERE 100 / t.k > 7` got `22012` if only `u` had the key 0. PostgreSQL answers it. No wrong row was seen.

**Cause.** DataFusion's `PushDownFilter` copies conditions across a join's equal keys, even those that can fail.

**Fix.** Where a condition can fail, the rule also runs on the join without its keys. What a side gets only with the keys is a copy, and is dropped if it calls a function on a column.
That includes some calls that cannot fail, such as `lower`, but pruning reads no call. A failing constant is still copied.

**Test.** The end of `query_guards.slt`.
