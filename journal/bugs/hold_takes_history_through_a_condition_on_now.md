# A hold took history through a condition on now()

**Found by** an independent test of [the first fix](clock_leap_takes_a_readers_history.md), run by a model. Another found five more shapes.

**How it showed.** A view kept 3 s by `ts`, and dropped rows after 6 s by `sent`. While one reader was suspended, the other lost a row that it would have kept. So it was under a percentile, and with a bucket's end as the time.

**Cause.** The first fix moved a whole bound back, which is safe only if it is on the view's own time. It knew that from a list of shapes.

**Fix.** Each row keeps the verdict that it had when it expired (`dataflow/src/operators/now/lag.rs`). The view's time is followed down to the filter as an expression, whatever its functions (`plan/lagging.rs`). A row's bound is the median of those at the clock, at its expiry and at `now()`, so the ranges that are swept stay small.

**Other ways and wrong guesses.** The bound at the expiry itself fails where months or zones make it go back, so a ceiling stands in for it. That is up to a few days loose, which is why the first fix stays for bounds on the view's own time. We found no rule without regard to shape. A reader cannot tell a correction from a change that `now()` made. Dropping both would leave a failing reader's bad row beyond reach, and stopping `now()` would make shown rows wrong. A clock for each reader would spare the others, but neither the stopped one nor any after a leap. It was not built.

**A third fix.** A subquery such as `(SELECT now() - interval '8 days')`, and a comparison with `current_date` in the select list, were joins to the clock, which has one time for all rows. A view with a retention now gets filters for those (`views/src/normal.rs`). Where no filter can keep the use, the join stays, so no view is refused that was accepted.

**Left by that.** [The loss remains](../hidden-rows.md#readers-that-now-could-reach) where the condition is in a view beneath, or its rows do not tell the view's time, and where a value is computed from `now()`. [A shared filter](upgraded_view_with_a_shared_filter_loses_history.md) has it too. For a view beneath we worked through three designs, and built none:

| design | why not |
|---|---|
| Plan the lower view's query into the held one | The backfill would lack the lower view's history, and read tables that the view does not name. |
| Park all changes to held rows, and drop them when the clock moves | It drops late rows that count today, such as those that arrive after an outage. |
| Park only the changes beyond the lower view's bound | A row that has left that view cannot be corrected. So they must be passed on when a reader fails, and the loss remains for that hold. |

**The rule.** Such a reader is now refused, and one of an earlier release is fenced by the epoch that gives it a change to a hidden row. `hidden_rows.slt` and a script in `mended/` test the two.

**Cost.** During a hold the filter keeps its rows, and works out a bound for each. When a long hold ends it lets them go at once, so the view may be behind for a while.

**Test.** `no_hold_or_leap_takes_history_through_a_condition_that_the_retention_implies` (`views/tests/views/leaps.rs`) has eleven more shapes, and compares the shown rows with a twin in every epoch. It failed without each half of the fix. Four more shapes test the third, and the first of them was seen to fail without it. A test in `sliding.rs` had demanded the loss, and now demands the row.
