# A reader's failure turned the clock back to when a sibling was suspended

**Found by** an independent test of the fixes for views, run by a model. The last release does not have the bug.

**How it showed.** One reader of a view with a retention was suspended. A row expired, and a running reader failed later on. A late reading of that row then counted, and nothing was listed as outdated.

**Cause.** While a reader is behind, late changes are parked. Any failure of any reader took the clock back to when that began. Only the release of parked rows left a mark.

**Fix.** The clock goes back only for an error in work that was behind: the task follows the end of the retention, and every view of its cohort that rests on it has lagged and has not since run without error.
Any other error came when it would have without the backlog, so it stops the clock where it is, and what is parked stays parked.

Where the clock does go back, the readers are listed once they get a change to a row that had expired before the failure. A reader that is still taking parked changes now counts as behind for [the other doubts](failing_reader_passes_late_rows.md).

**Cost.** The operator stores two more keys: the readers that it waits for, and the time from which it went back. There is one more small letter for each task that fails.
A reader that failed in its backlog, on a row that expired there, is listed for the correction of that row, though it is right.

**Tests.** `a_running_reader_that_fails_lets_in_no_row_that_expired_since_a_sibling_was_suspended` and
`a_reader_that_fails_as_it_catches_up_is_doubted_for_a_row_that_had_expired_by_then` in `views`. Both were seen to fail.
