# `DISTINCT ON ... WITH TIES` was told that it had no order

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** `42601`, for a query with an `ORDER BY`.

**Cause.** `WITH TIES` looked for a sort, and a `DISTINCT ON` holds its order itself.

**Fix.** It is given a sort by the query's own keys (`sql/src/bind/query.rs`).

**Test.** `query_orders.slt`, as a query and a view. The finder's script showed it on the earlier build.
