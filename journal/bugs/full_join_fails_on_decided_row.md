# A subquery in a full join's condition failed on a row that was ruled out

**Found by** an independent test of [the guards of subqueries](guarded_row_still_fails.md), run by a model.

**How it showed.** `t FULL JOIN u ON t.id = u.id AND (t.n * u.id = 0 OR EXISTS (... 1 / t.n ...))` gave `22012`.

**Cause.** A guard that reads both sides needs the join to be made row by row, which only a left join could be. So the subquery went without it.

**Fix.** Such a full join is a left join and an anti join, each made row by row (`views/src/convert.rs`). Ties are broken in both copies of each side, and a
query's two copies of a subquery get the same names, so that one whose rows may vary runs once. A subquery over both sides, which was refused, takes the same way.

**What is left.** With `random()` in the condition the two halves could disagree, so that join keeps the old plan.

**Cost.** Such a join reads both sides twice, and a view of that shape is filled again at an upgrade.

**Test.** The full joins of `query_guards.slt`.
