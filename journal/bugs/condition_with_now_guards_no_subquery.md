# In a view, a condition with now() guarded no subquery

**Found by.** The model that mended [a distinct list's guard](distinct_list_of_subquery_ignores_filter.md), as it tried other conditions.

**How it showed.** A view with `max((SELECT name FROM sites WHERE id = 12 / n)) FILTER (WHERE ts > now())` got `22012` for a row that the condition rejects. So did one with a `CASE`, or a `DISTINCT` list.

**Cause.** A guard is repeated within the subquery's join, and one with `now()` was left out.

**Fix.** It is repeated too. One that can itself fail still guards nothing, since it cannot become a column of a stream's rows.

**Cost.** The copy of the outer rows has a sliding filter of its own.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
