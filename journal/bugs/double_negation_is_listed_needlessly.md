# A right view of 0.1.0 with `NOT (NOT EXISTS ...)` is listed as outdated

**Found by** an independent test of [the fix to such views](upgrade_spoils_cohort_over_double_negation.md), run by a model. That fix caused it, and stays, as the view was wrong and unlisted before.

**How it shows.** After the upgrade such a view with history is right, but `outdated` says that its query has other values now. Some others with `NOT EXISTS` under `OR` or `CASE` were listed so before, for a cause that was not found.

**Cause.** From reading: the upgrade compares graphs, and today's differs from 0.1.0's though its values do not.

**Fix.** The review makes each `NOT EXISTS` one test in both plans before it compares them.

**Test.** `ordinary_aggregates_and_joins_of_every_format_are_served` (views).
