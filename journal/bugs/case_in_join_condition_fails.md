# A `CASE` in a join's condition failed on an arm that no row took

**Found by.** `query_guards.slt`, when [guards became such conditions](guard_misses_lenient_subquery.md).

**Cause.** In a join without an equality, DataFusion computes what needs only one side below the join, once for each row. It
also takes such parts out of a `CASE`.

**Fix.** A condition with a `CASE` is left whole (`query/src/plan/rules.rs`).

**Cost.** Its parts are computed for each pair of rows. This was not timed.

**Test.** The subqueries under `CASE` in `query_guards.slt`, which failed without it.
