# A function in FROM failed on rows that a subquery drops

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `FROM t, jsonb_array_elements(body) WHERE id IN (SELECT ...)` got `22023` from a row that the subquery leaves out.

**Cause.** The subquery's join stood above the function.

**Fix.** [The rule for every `LATERAL`](lateral_fails_on_filtered_rows.md) moves subqueries too. An inner join of the outer rows that is written after the function is made before it.

**Cost.** Such a join in a view keeps whole documents, where it kept their elements.

**Test.** `no_lateral_fails_on_a_row_that_postgres_drops_first`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
