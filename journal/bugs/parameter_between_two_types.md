# Open parameters got the wrong type, or none

**Found by.** An independent test of clients and connectors, run by a model (`BETWEEN`), generated statements (`WITH`), and
reading (`GROUP BY`).

**How it showed.** `$1 BETWEEN low AND high` gave `42846` if the bounds had two types. A parameter in an unused `WITH` query
within a subquery was text, or was not counted at all.

**Causes.** `BETWEEN` copied its value before the first comparison had typed it. A `WITH` query was tried for its parameters only
where it had no outer query. And `GROUP BY` was bound before `ORDER BY`, which PostgreSQL takes first.

**Fix.** A parameter that has got a type keeps it wherever it meets a neighbour. The trial sees the outer queries.
`ORDER BY` is bound early if both clauses have an open parameter.

**Test.** `an_open_parameter_has_the_type_of_its_first_use`, and the generated statements. The case of `GROUP BY` was not run
without its fix.
