# A view computed a subquery's guard for rows that `FILTER` ruled out

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** `sum(CASE WHEN 10 / n > 5 THEN (SELECT ...) END) FILTER (WHERE n <> 0)` failed in a view. 8ad98c4 kept it.

**Cause.** [A guard](guarded_row_still_fails.md) is computed below the subquery's join, and nothing told it of the `FILTER`.

**Fix.** A call's `FILTER` guards its arguments, in groups and in windows.

**Test.** `spared5` and `spared6` in `query_guards.slt`. The bug's script showed the first before the fix, and the second failed as a query.
