# A second `USING` showed the other side's scale

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** A table's `3.00` was merged with `max(price)`, and then with `3.0`. It showed as `3.0`. That was new with [the rule for inferred scales](rare_sql_answers_differ.md).

**Cause.** The merged column is the table's own, so its scale counted as declared. In PostgreSQL it is plain `numeric` once the two sides differ.

**Fix.** It counts as declared only if all the merged sides have that one declared type (`sql/src/bind/from.rs`). A subquery around the first join still hides those sides, [which stays open](rare_sql_answers_differ.md). The rule stays, since the bug that it mends takes only one join.

**Cost.** None is known.

**Test.** "After USING with a plain numeric" in `name_scopes.slt`.
