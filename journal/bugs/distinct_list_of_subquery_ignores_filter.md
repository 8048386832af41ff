# A distinct list runs its subquery for rows that `FILTER` rejects

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** `string_agg(DISTINCT (SELECT name FROM sites WHERE id = 12 / n), ',') FILTER (WHERE n > 0)` got `22012`. Before [an earlier fix](distinct_list_of_subquery_is_refused.md) the statement was refused.

**Cause.** From reading: the value is computed below the aggregate, away from its `FILTER`. It gets a guard only if it may fail, which does not look into subqueries, and never in a view (`sql/src/bind/aggregate.rs`).

**Fix.** None was tried. Such a value should always get the guard.

**Test.** `scripts/bugs/open/distinct_list_of_subquery_ignores_filter.py`, an expected failure.
