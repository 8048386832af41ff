# An aggregate in an unused window did not group

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** `SELECT 7 FROM t WINDOW w AS (ORDER BY sum(k))` gave a row for each of the table's, and PostgreSQL gives one.

**Cause.** A named window is bound only where it is used.

**Fix.** The clause is searched for an aggregate if nothing else groups the query. A new view of that shape is refused, so that a stored
one keeps its meaning. The subquery of an expression is not searched, as the aggregate may be an outer query's.

**Cost.** None.

**Test.** The last part of `query_selects.slt`.
