# VALUES with a subquery lost the order of its rows

**Found by.** An independent test of clients, run by a model.

**How it showed.** `INSERT ... VALUES` listed several rows of one key, and looked a value up by a subquery. In
most tries an earlier row won.

**Cause.** Such rows become a `UNION ALL` of one `SELECT` each, and a union has no order.

**Fix.** The rows are numbered, and sorted by that number. Views and the subqueries of expressions keep the
plain union.

**Cost.** A sort of at most 400 rows.

**Test.** `write_order.slt`. On the old binary all three of its lists kept an earlier row.
