# Six small wrong values and errors

**Found by.** Independent tests of answers and of open leads, run by models.

**How it showed.** A series had a row past its end. A sum or mean of intervals wrapped around. `right(s, -2147483648)`
differed from PostgreSQL's. A window ordered by `random()` alone, a column named `window_key.0`, and `string_agg`
ordered by a comparison each gave an error.

**Cause.** The series floored a rounded quotient. DataFusion's sum of `bigint`s wraps. PostgreSQL 15 does not negate
the least integer. DataFusion cannot sort rows without columns, and does not recognize some computed orders as its
own. The name was one that the planner used.

**Fix.** The series divides exactly. The microseconds are summed as numerics. `right` follows PostgreSQL. Computed
sort keys of windows and aggregates become columns first, under names that no column has.

**Cost.** A window over a computed key sorts even if its input came in that order.

**Test.** `query_corners.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
