# A distinct list of a subquery's values was refused

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** `string_agg(DISTINCT (SELECT name FROM sites WHERE id = site), ',')` got `22000`. So did any subquery there in a view. After [an earlier fix](distinct_list_ignores_filters_guard.md), so did an uncorrelated one with its `ORDER BY` and a `FILTER` with a join.

**Cause.** The list's key must equal its value, but each copy of a subquery became a join of its own.

**Fix.** Such a value is named, and computed once below the aggregate. A key that is written alike reads that column (`sql/src/bind/aggregate.rs`).

**Cost.** None is known.

**Test.** "The value of a distinct list may have a subquery" in `name_scopes.slt`.
