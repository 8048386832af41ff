# A guarded subquery still failed on a row that was ruled out

**Found by.** Two independent tests of SQL, run by models.

**How it showed.** `n = 0 OR EXISTS (... 1 / coalesce(t.n, 1))` divided by zero. So did forms with `trim`, an `IN` list,
`DISTINCT`, `HAVING` or a second subquery, and subqueries in an outer join's `ON`.

**Cause.** A decided row entered the subquery with NULL for its columns. [That NULL could fail](guard_invents_a_null_that_fails.md),
so any column that might make a value of it went unguarded.

**Fix.** No column is changed. The outer row gets one more, which says whether it needs the subquery, and each expression
there that can fail for one outer row and not for another waits for it (`views/src/guards.rs`). An outer join whose guard
reads the other side is made row by row, as a `LATERAL` is.

**Not taken.** To filter the subquery's outer values: a condition that is moved down could pass that filter.

**What it left.** A guard that reads both sides of a full join did not count. That was
[mended later](full_join_fails_on_decided_row.md).

**Cost.** Such a subquery reads the outer rows twice. A view of that shape gets another graph at the upgrade.

**Test.** The statements on `decided` in `query_guards.slt`. The first nine have PostgreSQL 15's answers, and eight of them
failed before as queries.
