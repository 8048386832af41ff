# A distinct list that compares a computed value was refused

**Found by.** An independent test of clients and SQL, run by a model.

**How it showed.** A grouped `string_agg(DISTINCT CASE WHEN extract(hour FROM ts) > 4 THEN ... END, ',')` got `0A000` with a plan. So did such a `FILTER`. The last release answered both.

**Cause.** The list's rows are sorted by its value. DataFusion's last check of the plan did not see that a sort by such an expression gives that order.

**Fix.** The value is computed below the aggregate, so the key is a column (`query/src/plan/aggregates.rs`).

**Cost.** One more column in that sort.

**Test.** "The value of a distinct list" in `name_scopes.slt`.
