# `LIMIT 1 / 0` and a series with a step of 0 were called unsupported

**Found by.** Reading, during another fix.

**Cause.** A constant that fails is left for a row to reach. A limit is reached by no row, so it counted as not constant.

**Fix.** Both give PostgreSQL's errors, `22012` and `22023`, when they are bound.

**Test.** The end of `query_guards.slt`.
