# Two valid ordered queries failed

**Found by.** Models, as leads from [the fixes of subqueries' orders](subquerys_order_is_lost.md).

| how it showed | cause | fix |
|---|---|---|
| `SELECT 60 / n FROM (... ORDER BY n DESC) z WHERE ... LIMIT 2` gave `22012` for a row beyond the limit. | After a filter the rows were sorted again above the list. | They are sorted below it, as beside a window. |
| `string_agg(DISTINCT t, ',' ORDER BY t, t)` gave `22000`. | [Repeated keys](repeated_key_misorders_aggregate.md) were not looked for under `DISTINCT`. | They are. |

**Still so.** A list that has a subquery is computed before the sort.

**Cost.** None.

**Test.** The last two parts of `query_orders.slt`.
