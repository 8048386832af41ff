# A block that truncated a keyed table and then created a view never committed

**Found by.** An independent test of the fixes to views and transactions, run by a model.

**How it showed.** `BEGIN; TRUNCATE keyed; CREATE MATERIALIZED VIEW ...; COMMIT` got `40001` on every try, if the new
view read one with history from that table.

**Cause.** The `TRUNCATE` marked that view as suspended until it was filled again, and no view can be created over a
suspended one.

**Fix.** No view is suspended for it any more. See [keyed_truncate_ends_subscription](keyed_truncate_ends_subscription.md), also for the cost.

**Test.** `view_keyed_history.slt`.
