# A limit of a series took other rows in a `WITH` query that is used twice

**Found by.** An independent test of clients and SQL, run by a model.

**How it showed.** `SELECT n FROM generate_series(2000, 1, -1) n WHERE n % 7 = 0 LIMIT 3` gave 7, 14 and 21 there, and not the first three.

**Cause.** A long series behind a condition that may fail is not numbered below its limit, so that no later row is tested. The shared query's ties were then broken by its columns.

**Fix.** There it is numbered.

**Cost.** None: breaking the ties read every row already.

**Test.** `listed_order.slt`.
