# An unused aggregate over VALUES made the planner panic

**Found by.** An independent test of clients, run by a model.

**How it showed.** A `LATERAL` over `VALUES` with an unused `count(*)` and a computed key failed with `XX000`.

**Cause.** DataFusion's `OptimizeProjections` drops the aggregate, but reports a change only if the aggregate's input changed. A scan always does, and `VALUES` never.
So the join above kept the column in its schema, and the next pass indexed past its input.

**Fix.** A rule that follows it renews the schema of a join, alias or union that has lost columns (`query/src/schemas.rs`).

**Cost.** Each pass of the optimizer builds those schemas once more. It was not measured.

**Test.** "An aggregate over VALUES that nothing reads" in `query_subqueries.slt`.
