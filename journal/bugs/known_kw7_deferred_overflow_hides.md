# A view answered for seconds after one of its groups had overflowed

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it showed.** Two readings of 1e308 were deferred. The view's query failed at once, and the view only when they were merged, about
six seconds later. Until then it was `running`, and answered for other keys.

**Cause.** Deferral assumed that no result leaves its type's range.

**Fix.** Only moderate numbers wait: a batch with a double beyond 1e63 or below 1e-63, a `real` beyond 1e26 or a decimal of over 33 digits
is merged at once. Last expressions that could take such numbers out of range count as able to fail. Sums of intervals, which ordinary
values can overflow, never wait.

**Failed attempt.** A limit of 26 digits kept an existing test's wide decimal sums from being deferred at all.

That left [a group that is just short of the limit](moderate_deferred_rows_overflow_late.md).

**Cost.** One more pass over the arguments of deferred aggregates, which was not measured. Those few views are not deferred.

**Test.** `a_view_fails_in_the_epoch_in_which_a_group_overflows`.
