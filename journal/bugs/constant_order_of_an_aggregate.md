# `string_agg` could not be ordered by a constant that came through a join

**Found by.** Generated statements, twice in 100,000.

**How it showed.** `0A000`, with a plan that "does not satisfy order requirements".

**Cause.** DataFusion leaves out a sort by a constant. A later rule moves a projection into the join, which forgets that the column is one.

**Fix.** An ordered aggregate over a join sorts by a hidden copy of its key, as a window does (`query/src/plan/hiding.rs`).

**Test.** The last query of `query_rewrites.slt`.
