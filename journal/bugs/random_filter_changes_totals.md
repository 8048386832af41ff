# A filter on random() sampled the inputs of totals

**Found by.** An independent test of clients, run by a model.

**How it showed.** `WHERE random() < 0.9` over totals of 1,000 gave totals near 900. Windows and `DISTINCT ON`
were wrong too, and a join kept or dropped whole sites. While fixing it we also saw two equal samples taken
for one, and a key of `GROUP BY` drawn again by a filter above it.

**Cause.** DataFusion moves, merges and copies conditions as if they always gave the same value.

**Fix.** Before the optimizer runs, a condition or key that calls `random()` becomes a computed column, which
it leaves in place (`plan/draws.rs`). The condition of an outer join cannot be one, so it is made to read both
sides.

**Went wrong.** That made `floor(random() * 5) IN (SELECT ...)` draw for each pair of rows. Before, it had
drawn once for each row of the wrong side. The tested value now becomes a column before the subquery becomes
a join.

**Not taken.** A guard on the rule that moves filters. The rule calls itself after merging two filters, and
other rules move conditions too.

**Cost.** A sample over a join or groups is taken after all their rows are made.

**Test.** `query_draws.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to 11
of its 13 samples.
