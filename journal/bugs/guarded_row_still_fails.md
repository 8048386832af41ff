# Rows that were ruled out still raised errors

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A cast, `substr`, `~` or `split_part` failed on a row that another condition had dropped. `n = 0 OR
1 / n IN (SELECT ...)` and `CASE WHEN n <> 0 THEN (SELECT 10 / n) END` divided by zero, in views too.

**Cause.** Only calls that give numbers or times were thought able to fail. And a subquery becomes a join, which sees
every outer row.

**Fix.** Any call can fail (`short_circuit.rs`). What a subquery behind an AND, OR or CASE computes from the outer row
is computed from NULL where the row is decided (`views/src/guards.rs`), unless
[that NULL could fail](guard_invents_a_null_that_fails.md).

**Failed attempt.** The guards first applied to any part of an outer join's condition, whose subqueries are joined to
one side. The generated statements then failed on missing columns. Now an OR or CASE goes to one side whole. One that
reads both sides, or an AND there, still gives its subquery no guard.

**Cost.** Views of that shape get another graph when they are filled anew.

**Test.** `query_guards.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
