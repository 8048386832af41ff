# `USING` showed the wrong side's scale

**Found by.** An independent test of SQL, run by a model.

**How it showed.** An inner join of an `int` 3 and a `numeric` 3.000 showed `3` in the merged column. PostgreSQL shows `3.000`.

**Cause.** An inner join always took the left side. PostgreSQL takes the right one if only that needs no cast.

**Fix.** The right side is taken if it is a plain `numeric`, and the left is an integer or has a declared scale.

**What is left.** A right side such as `3.0` or `sum(price)` is plain `numeric` in PostgreSQL, but is held with one scale here. [A later fix](rare_sql_answers_differ.md) takes those too.
A view's columns do not say whether their scale was declared, so taking them would spoil joins that are right now.

**Cost.** Views with such a join count as changed at an upgrade.

**Test.** `query_keys.slt`.
