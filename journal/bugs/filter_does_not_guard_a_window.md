# `FILTER` did not keep a view's window from failing

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** A view of `sum(60 / n) FILTER (WHERE n <> 0) OVER (...)` gave `22012` while its query answered. So did `string_agg` and `percentile_disc`
without a window, and a query whose `string_agg` was ordered by such a key.

**Cause.** Only a view's running totals, and a query's arguments, waited for the filter.

**Fix.** A view's windows and whole-group calls compute arguments and keys that can fail only for rows that pass (`views/src/guards.rs`). The binder does that for a query's keys.

**Cost.** A view of that shape counts as changed at an upgrade, though its values are the same.

**Test.** The last four queries and views of `query_orders.slt`. The finder's script showed it on the earlier build.
