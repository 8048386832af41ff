# Deferred rows cancelled a sum down to a tiny term, and its view failed only later

**Found by.** The model that mended [sums near their limit](moderate_deferred_rows_overflow_late.md), by reading.

**How it showed.** A group had 1 and 1e-200, and -1 was deferred. The square of its sum underflows, yet the view answered for other keys until the merge.

**Cause.** Only a large sum marked its aggregate, and this one was about 1.

**Fix.** So does a sum that has a bit below about 1e-80.

**Cost.** One reading below about 1e-63 ends deferral for its aggregate in that partition.

**Test.** `a_view_fails_in_the_epoch_in_which_moderate_rows_cancel_all_of_a_sum_but_a_tiny_term`.
