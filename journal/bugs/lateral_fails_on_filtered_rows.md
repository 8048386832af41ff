# A LATERAL failed on rows that WHERE drops

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `LEFT JOIN LATERAL jsonb_array_elements(body) ... WHERE jsonb_typeof(body) = 'array'` got `22023`, as a query and as a view.

**Cause.** The outer rows were copied before conditions were moved into them.

**Fix.** If a `LATERAL` may fail, the conditions on its outer rows are applied first, in the bound plan. They pass joins, lists and sorts.

**Failed attempt.** At first the copied conditions counted against a view's 1,000 operators, and a generated view that format 4 accepts was refused. Views are now counted as in format 4, which `every_generated_view_that_format_4_plans_is_still_planned` checks.

**Cost.** Those conditions are computed twice. A view of format 4 fails as before until it is backfilled again.

**Test.** `no_lateral_fails_on_a_row_that_postgres_drops_first`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
