# TRUNCATE of a keyed table lost later rows of a suspended view

**Found by.** An independent test of the fixes to views and transactions, run by a model.

**How it showed.** A view with history was suspended, its keyed table was truncated, and a new row expired before
`RESUME`. The view never got that row.

**Cause.** The `TRUNCATE` freed the view's state, and with it the backlog that would have kept the row.

**Fix.** The view has new state from the epoch of the commit on, and its input waits there. See [keyed_truncate_ends_subscription](keyed_truncate_ends_subscription.md), also for the cost.

**Test.** `view_keyed_history.slt`.
