# A subquery's order did not reach what picks among its rows

**Found by** an independent test of [the fix of sorts and limits](sorts_and_limits_are_dropped.md), run by a model.

| how it showed | cause | fix |
|---|---|---|
| A view of `(... ORDER BY id DESC LIMIT 9) z LIMIT 3` had the wrong three rows. So had such a correlated subquery. | The planner of views took a limit's rows for unordered. | A page of an ordered page is one page (`views/src/convert.rs`). |
| A nested `LIMIT` beside `count(*) OVER ()` took the wrong rows. | The binder handed the keys on only past a filter. | It also does past windows without keys. |
| `DISTINCT ON` over an ordered subquery kept any row. That fix caused this. | It had worked only because DataFusion happened to keep the sort. | The subquery's keys break its ties. |
| A nested `OFFSET` over a computed column skipped other rows each time. | Threads shared the projection's work. | The rows are skipped below the projection. |

**Weighed.** Handing the keys to every `SELECT` would be one rule. But its list would then be computed for all rows before the `LIMIT`,
and could fail on one that PostgreSQL never computes.

**Cost.** Views of the first three shapes are filled again at an upgrade.

**Test.** The last part of `query_orders.slt`, as queries and as views. The finder's scripts showed each on the earlier build.

**What the fix broke.** A further independent test found two faults, both mended. The sort stood above the list beside a window, so `60 / n` failed on a row beyond the
`LIMIT`; it is now below. And a set operation [compared the new keys](set_operation_compares_hidden_columns.md).
