# `CREATE TABLE AS` rounded the later rounds of a recursive query

**Found by.** Comparing each new table with its query's own rows, once such tables kept a time's digits. No release had it.

**How it showed.** A recursive query began with a `timestamp(0)` and added 0.1 s in each round. `SELECT` gave the tenths, and the table had only whole seconds.

**Cause.** A recursive query's columns have the names of its first part's, so only that part was asked for their digits.

**Fix.** Both parts must have the same digits, as the sides of a `UNION` must. Otherwise the column keeps microseconds.

**Test.** `query_table_as.slt`.
