# Loading history passed the cap, and stalled dashboards

**Found by.** A test of scale, run by a model.

**How it showed.** Three million old rows took nodes to 4.5 GiB under a cap of 3, and left live rows 41 s stale.

**Cause.** An epoch's width ignored what its rows cost, and live rows waited behind them in the log.

**Fix.** [A throttle](../throttle.md) sizes epochs by recent costs, and late writes wait before they are logged.

**Cost.** Such writes take longer to be acknowledged. One huge write is still one epoch.

**Test.** `little_history_is_ever_logged_ahead_of_a_live_row`, `costly_rows_that_are_already_logged_make_narrow_epochs`.
