# A reader counted late changes while its source was behind

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it showed.** A view with a retention had a backlog. One of its rows expired, and a late reading or a late price for it arrived. Its reader ended
with 101, where an unbroken one has 1.

**Cause.** A backlog is a net difference, without times. So that readers missed nothing that came in time, the view's clock stood still until it
had caught up, and late changes passed too.

**Fix.** Each task has a time of its own, on which all partitions agree by one letter for each backlog. It stands still while the task's queue has rows, and is
never after an input's. Input of a later time goes to a log beside the queue. When the queue is empty everywhere, the time moves on and the log's
first part is queued. The operator that ends a retention goes by its own time. No operator changed, and the queue is what it was.

Replaying epoch by epoch would never catch up under load. So each logged change has a deadline, the expiry of the first row that it can reach, and the time
jumps to the first deadline. A price for unbucketed rows has none but its arrival. For those, every other epoch repeats the last one's `now()`.

A row that cannot be computed must meet its retraction, so a gate whose step has faulted goes back to one net queue.

**Failed attempts.** Dropping late rows at the join's gate mended the late reading, but not the late price, which is late for some readings and in time for others.
It would also drop the correction of a row on which the view has yet to fail. In the first version of the fix, the clock of a second retention
stopped that of the first one before it. The comparison with an unbroken view found that.

**Designs not built.** Holding all input at the cohort's sources is exact for every shape, but stops the cohort's other views, and corrections.
Letting fresh rows overtake late ones breaks unique keys.

[A rollup's facts](backlog_counts_late_fact.md) and [what `now()` does](backlog_counts_late_sliding.md) were mended later.
[Rows after a huge write or a slow expression](late_row_overtakes_huge_write.md) are still open.

**Cost.** Input that waits is written twice, and thrice for a rollup's dimension. A price that changes a thousand times is joined up to a thousand times. Views
without a reader of a retention pay one letter for each backlog and partition. None of it was measured.

**Test.** `readers_count_what_they_would_have_without_the_backlog` compares eight shapes with an unbroken engine. Also
`a_price_counts_if_it_came_before_its_reading_expired_and_not_if_after` and `rows_that_are_far_from_expiring_are_taken_many_epochs_at_a_time`.
