# A hold took history through a filter that 0.3.0 had shared

**Found by** an independent test of [the fix for conditions on `now()`](hold_takes_history_through_a_condition_on_now.md), run by a model.

**How it showed.** 0.3.0 made two views with the same condition on `now()`, one with a retention. After the upgrade that one's reader was suspended, and its count fell from 100 to 0.

**Cause.** The two share one filter, which must follow `now()` for the view without a retention.

**Fix.** The recall has such a view backfilled again, under its readers, which gives it a filter of its own (`views/src/recall.rs`). It does so only if the view has no history. [A wider rule](upgrade_refills_a_view_after_a_longer_retention.md) lost rows, and was taken back.

**Other ways.** A fence would stop a view whose rows are right, and its readers, for a loss that needs a long hold. Giving the running filter two outputs does not help, since the two views also share the state after it.

**Left by that.** [The filter stays shared](../hidden-rows.md#readers-that-now-could-reach) if the view has history. So it does in a view that gets its first retention from `CREATE OR REPLACE`, which keeps its graph.

**The rule.** The reader is now fenced by the epoch that gives it a change to a hidden row. The script is in `mended/`.

**Cost.** One backfill, which ends the view's subscriptions.

**Test.** `a_view_with_a_retention_that_shares_a_condition_on_now_is_renewed_if_that_loses_nothing` (`views/tests/views/rewritten.rs`), which fails without the fix. The first script held with it, and now shows what is left.
