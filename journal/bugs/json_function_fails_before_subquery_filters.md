# A function in FROM failed on rows that a subquery drops

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `FROM t, jsonb_array_elements(body) WHERE id IN (SELECT ...)` got `22023` from a row that the subquery leaves out.

**Cause.** The subquery's join stood above the function.

**Fix.** [The rule for every `LATERAL`](lateral_fails_on_filtered_rows.md) moves subqueries too. A join that is written after the function still comes after it.

**Cost.** A new view of a stream with such a function and such a subquery keeps the stream's rows for that join.

**Test.** `no_lateral_fails_on_a_row_that_postgres_drops_first`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
