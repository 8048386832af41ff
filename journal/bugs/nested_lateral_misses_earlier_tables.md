# A LATERAL within parentheses could not see the tables before them

**Found by.** An independent test of clients, run by a model.

**How it showed.** `a, (b CROSS JOIN LATERAL (SELECT x) l)` failed where `x` is a column of `a`. An outer query's `x` would have been taken instead.

**Cause.** A join in parentheses was bound by itself.

**Fix.** It is given the earlier tables, which only its `LATERAL` items see. If one reads them, the whole join is lateral. Any other keeps its plan.
Views of format 1 are bound as before, so that their review sees the difference.

**Cost.** In a right or full join such a reference is refused, as in PostgreSQL.

**Test.** "A LATERAL within parentheses" in `query_subqueries.slt`. 48 more shapes gave PostgreSQL's rows as queries, and the 12 of them that were tried as views.
