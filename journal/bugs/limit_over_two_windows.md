# LIMIT changed the values of nested windows

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** The last rows of a page of a centred sum of centred sums were too small.

**Cause.** A rule of DataFusion's cuts a window's input at the limit plus the largest look-ahead. Two windows need the
sum of theirs.

**Fix.** The rule is not on [the list of rules](../optimizer-rules.md).

**Cost.** A window under a `LIMIT` may read more of its input.

**Test.** `query_rewrites.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
