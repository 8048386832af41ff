# A view bounded by `greatest` of dates got `XX000`

**Found by.** An independent test of upgrades, run by a model.

**How it showed.** Outside UTC, `WHERE ts > greatest(current_date - 7, ...)` failed with an internal error.

**Cause.** That of [the fenced views](upgrade_fences_ordinary_views.md), met by the planner.

**Fix.** The same.

**Cost.** None.

**Test.** That bug's test covers the function. This one's script showed the bug before the fix, and held after it.
