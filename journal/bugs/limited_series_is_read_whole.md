# A limited series was read whole

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** `SELECT n FROM generate_series(1, 20000) n WHERE n * n * 10 > 1000 LIMIT 1` got `22003`. The last release answered it.

**Cause.** [Listed rows were sorted under every limit](view_ignores_listed_order.md), in case a lookup above needed their order.

**Fix.** A query does not sort a long series there if a condition on it may fail. A lookup numbers its rows through the limit instead.

**Not chosen.** Undoing the sort alone, after which the lookup would lose their order again.

**Still so.** A condition is tested on a batch of rows at once, so it can fail on a row soon after the limit.

**Cost.** None.

**Test.** "A condition is not tested" in `listed_order.slt`.
