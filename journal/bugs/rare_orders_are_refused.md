# A few valid queries were refused for their plans

**Found by** generated statements, four times in about 108,000.

**How it showed.** Each gave `0A000`:

| seed | shape | cause | fix |
|---|---|---|---|
| 10284 | `DISTINCT` over a limited `CUBE` whose order has constants | DataFusion drops keys from a sort, and later misses them. | [It learns nothing about orders.](sorts_and_limits_are_dropped.md) |
| 10798 | `WITH TIES` over two columns that a filter equates | The same. | The same. |
| 10788 | `sum(DISTINCT` a constant`)` | A first stage with nothing to compute. It also hid a wrong answer. | [The constant is a key.](distinct_constant_counts_no_rows.md) |
| 10074 | A correlated subquery beside a constant that fails | The constant is hidden behind a call that poses as volatile, and was taken for `random()`. | Only DataFusion's own volatile calls count (`views/src/guards.rs`). |

**Failed attempt.** Hiding more columns mended the first two. It was dropped when wrong answers of the same family turned up.

**Test.** `query_orders.slt` has a short form of each, which was refused before.
