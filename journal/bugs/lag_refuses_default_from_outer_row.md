# `lag` refused a default from an outer row or a subquery

**Found by.** The generator of statements, once a default could be any value in sight.

**How it showed.** `lag(n, 1, o.n)` in a subquery got `0A000`, with DataFusion's words about literals. So did a correlated subquery as the default, and in a view any subquery.

**Cause.** DataFusion takes only a constant, so another default is [rewritten](../calendars.md#rewrites-that-needed-no-new-operator). The test for that looked only for the query's own columns and aggregates.

**Fix.** Outer columns and subqueries count too.

**What is left.** A default that calls `random()` and reads no column is still refused.

**Test.** `series.sql`.
