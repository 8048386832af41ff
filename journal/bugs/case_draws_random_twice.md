# A boolean CASE drew random() twice

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `CASE WHEN random() < 0.5` took neither branch for a quarter of the rows.

**Cause.** DataFusion's simplifier turns a boolean `CASE` into AND and OR, which repeats its conditions.

**Fix.** That simplifier no longer runs ([the list of rules](../optimizer-rules.md)).

**Not taken.** A guard in the binder: DataFusion also makes a boolean `CASE` of `CASE ... END = 'a'`.

**Cost.** None.

**Test.** `query_rewrites.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
