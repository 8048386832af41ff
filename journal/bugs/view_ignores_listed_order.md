# Views and correlated subqueries ignored the order of listed rows

**Found by.** A model, as a lead about `VALUES` in views. An independent test of SQL, run by a model, found it for a series.
The model that mended it found it in correlated subqueries.

**How it showed.** In a view, `LIMIT`, `string_agg`, `row_number() OVER ()` and `DISTINCT ON` took the rows of `VALUES` or `generate_series` in the order of
their values: a series from 11 down to 8 was joined as `10,11,8,9`. In queries too, a correlated `(SELECT s FROM (VALUES ...) WHERE n <= k LIMIT 1)` gave the least match, not the first.

**Cause.** [Listed rows were numbered](listed_rows_lose_their_order.md) only in queries, and only where they passed a union or a lookup.

**Fix.** `bind/listed.rs` also numbers them in views and in subqueries, wherever something would notice their order. A series counts as listed if it has
a constant length of up to 20,000, or of any size in a correlated subquery.

**Failed attempts.** Generated statements found three faults in the first form. The column of numbers was named by its plan's size, which could repeat.
And a series counted only where it was correlated itself, so it lost its order under a lookup or an `OFFSET`.
Rows that had passed a limit or a window could no longer be numbered for a lookup above it, so they now are before.

**Not chosen.** Numbering every list in a view. That would change the graphs of views that only join one.

**Cost.** Such views count as changed at an upgrade.

**Test.** `listed_order.slt`, and the statements of `generated/orders.rs`.
