# A view's series from a NULL time had rows

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** In a view, `generate_series(ts, ts + interval '1 hour', interval '30 min')` gave three rows where `ts` was NULL, so counts and sums were too high.

**Cause.** Bounds that move together were taken to have a constant length, also where they are NULL.

**Fix.** A view's series whose start comes from an outer row has rows only where that start is not NULL.

**Cost.** Such views count as changed at an upgrade, even if no time was NULL.

**Test.** "A series from a NULL time" in `listed_order.slt`.
