# A distinct list ran its subquery for rows that `FILTER` rejected

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** `string_agg(DISTINCT (SELECT name FROM sites WHERE id = 12 / n), ',') FILTER (WHERE n > 0)` got `22012`. Before [an earlier fix](distinct_list_of_subquery_is_refused.md) the statement was refused.

**Cause.** The value is computed below the aggregate, away from its `FILTER`. It got a guard only if it might fail, which does not look into subqueries, and never in a view (`sql/src/bind/aggregate.rs`).

**Fix.** Such a value always gets the guard.

**What is left.** In a view, a condition with `now()` guards no subquery (`views/src/guards.rs`). So with one in its `FILTER`, such a list still fails.

**Cost.** The condition is computed twice.

**Test.** "It runs only for the rows that pass the FILTER" in `name_scopes.slt`. Such statements were seen to fail before.
