# Showing a `regclass` was refused beside a few dozen relations

**Found by.** The model that mended [its order](rare_sql_answers_differ.md).

**How it showed.** `SELECT to_regclass(name)` got `54001` with about 15 keyed tables, unless the name was a constant. A subquery's `regclass` took seconds, and once gave no answer in 90 s.

**Cause.** A name becomes an OID by a `CASE` with an arm for each relation, and the OID a name by another. The binder copied a `CASE`'s operand into every arm, subqueries and all.

**Fix.** In a query, a long `CASE` of constants computes a large operand once (`look_up` in `bind/expr.rs`).

**Cost.** None.

**Test.** "The name of a relation is found" in `name_scopes.slt`.
