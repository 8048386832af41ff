# A parameter took its type from WHERE

**Found by.** An independent test of clients, run by a model.

**How it showed.** `SELECT $1::timestamptz ... WHERE day <= $1` gave midnight.

**Cause.** The first use gives an open parameter its type. We bound `WHERE` before the select list, `HAVING`
last, and a `WITH` query only where it was used.

**Fix.** Queries are bound in PostgreSQL's order. A `WITH` query that has an open parameter is bound once more
where it is written, only for the types. If a use took a parameter for text before another typed it, the
statement is bound again. Views have no parameters and keep the old order, on which the names in their graphs
depend.

**Left.** `GROUP BY` still comes before `ORDER BY`, and a `WITH` query within an expression's subquery is
bound at its use.

**Cost.** Some statements are bound twice when they are prepared.

**Test.** `an_open_parameter_has_the_type_of_its_first_use`. PostgreSQL 15 gives its types, and the binary
before the fix gave other types for six statements.
