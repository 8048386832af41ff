# An OR of equalities missed -0

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** `kw = 0 OR kw = 1 OR kw = 2 OR kw = 3` missed a stored -0, and a `DELETE` of the opposite removed
it. `kw = '0' AND kw = '-0'` gave no row.

**Cause.** DataFusion's simplifier made a list of the equalities, which is searched by bits. Its rule for moving
filters down orders constants by their bits too.

**Fix.** Our own simplifier makes no lists ([the list of rules](../optimizer-rules.md)). The rule for filters gets
each float constant with one zero and one NaN.

**Cost.** A long OR of equalities is tested one by one. `IN` is as fast as it was.

**Test.** `query_rewrites.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
