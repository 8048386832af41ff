# The frame of NULL keys ended with a batch

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** With a frame that ends at `1 PRECEDING`, 192 of 400 rows with NULL keys counted only up to row
8,192.

**Cause.** DataFusion's streaming window takes a frame that ends before its row for complete. The frame of a NULL is
all NULLs, later ones too.

**Fix.** In a query, a frame that leaves out its own row, over a key that may be NULL, is [measured by
us](range_of_days_ignores_zone.md). That includes one that starts after its row, which DataFusion may turn around.

**Cost.** Such a query keeps a task's rows in memory.

**Test.** `query_ranges.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
