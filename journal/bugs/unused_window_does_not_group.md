# An aggregate in an unused window did not group

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** `SELECT 7 FROM t WINDOW w AS (ORDER BY sum(k))` gave a row for each of the table's, and PostgreSQL gives one.

**Cause.** A named window is bound only where it is used.

**Fix.** The clause is searched for an aggregate if nothing else groups the query. That holds for views too, so an upgrade finds
a stored one changed. At first new views were refused and stored ones kept their meaning, and a test of upgrades found such a view wrong and not listed.
The subquery of an expression is not searched, as the aggregate may be an outer query's.

**Cost.** None.

**Test.** The last part of `query_selects.slt`, and `a_view_that_ignored_a_null_count_or_an_unused_windows_aggregate_is_changed` (views).
