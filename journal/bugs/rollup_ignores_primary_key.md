# Grouping sets ignored a primary key

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `SELECT id, name FROM t GROUP BY id, ROLLUP (x)` got `42803`, though `id` is the primary key.

**Cause.** The columns that a primary key determines were added to the keys only where there was one set.

**Fix.** They are added to every set if every set has the primary key, unless they are keys already.

**Cost.** A view that groups so, and also by an expression of such a column, counts as changed at an upgrade.

**Test.** `query_keys.slt`.
