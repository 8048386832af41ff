# In a view, a condition with now() guards no subquery (open)

**Found by** the model that mended [a distinct list's guard](distinct_list_of_subquery_ignores_filter.md), as it tried other conditions. The last release does not answer these either.

**How it shows.** A view with `max((SELECT name FROM sites WHERE id = 12 / n)) FILTER (WHERE ts > now())` gets `22012` for a row that the condition rejects. So does one with a `CASE`, or a `DISTINCT` list.

**Cause.** A guard is repeated within the subquery's join, and one with `now()` is left out (`and_then` in `views/src/guards.rs`).

**Fix.** None was tried.

**Test.** [The script](../../scripts/bugs/open/condition_with_now_guards_no_subquery.py) is an expected failure.
