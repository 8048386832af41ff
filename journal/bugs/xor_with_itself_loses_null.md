# x # x was 0 for a NULL

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** `flags # flags` gave 0, and `(flags # id) # flags` gave `id`, where `flags` was NULL.

**Cause.** DataFusion's simplifier cancels equal operands of `#`.

**Fix.** That simplifier no longer runs ([the list of rules](../optimizer-rules.md)).

**Cost.** None.

**Test.** `query_rewrites.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
