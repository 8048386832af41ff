# A reader that was behind failed for good on a row that had expired meanwhile

**Found by.** A reading of the code, by a model.

**How it showed.** A reader of a view with a retention was suspended. The view got a row that the reader divides by zero, and that row expired. Once resumed,
the reader failed, and no correction reached it.

**Cause.** A failing reader stops the view's clock, but this one failed only after the clock had passed the row.

**Fix.** While a reader is behind, the view freezes no more rows, and the late changes that its readers do not get are stored. If a reader then fails,
the clock goes back to where it was, and those changes are passed on as a backlog. Otherwise their arrangement is dropped.

**Design not built.** Just stopping the clock would have every suspended reader [count late changes](known_kw1_backlog_counts_late_change.md).

**Cost.** The view frees no expired rows while a reader is behind, and takes late changes, on which it can fail until they are corrected. If a reader
fails, those that share its cohort count the late changes since it fell behind, and not only those since the bad row came.

**Test.** `a_lagging_reader_heals_of_a_row_that_expired_in_its_backlog` and `a_lagging_reader_that_does_not_fail_gets_no_late_row_and_keeps_none`.
