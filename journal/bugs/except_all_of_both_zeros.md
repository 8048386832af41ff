# EXCEPT ALL miscounted 0 and -0

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** 0 and -0 less one 0 left no row, and had two in common with it.

**Cause.** Copies were numbered by their bits, so each zero was the first copy. The join took them for equal.

**Fix.** They are numbered by the key that every other window of a query uses, which has one zero.

**Cost.** None.

**Test.** `query_corners.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
