# Listed rows lost their order, and an earlier row of a key won

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** `INSERT ... SELECT` from `VALUES` with a lookup in its list kept a key's first row. `SELECT`s of constants under
`UNION ALL` kept any. A correlated `VALUES` was out of order under `LIMIT 1` and `string_agg`.

**Cause.** A lookup becomes a join, and a union has no order. [The earlier fix](values_with_subquery_lose_order.md) numbered only the rows of a
`VALUES` that has subqueries itself.

**Fix.** One rule in `bind/listed.rs` takes its place. Rows that come from no table, and pass a union or a subquery, are numbered and sorted.
In the subquery of an expression that is done only for a limit, an aggregate or a window that would notice. Views [followed later](view_ignores_listed_order.md).

**Not chosen.** Keeping the order of a union of tables' rows. That would sort them all, and SQL promises it nowhere.

**Cost.** A sort of the listed rows.

**Test.** The last part of `write_order.slt`.
