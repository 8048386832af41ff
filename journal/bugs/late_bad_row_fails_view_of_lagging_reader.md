# A late bad row fails a view while one of its readers is behind

**Found by** an independent test of the fixes for views, run by a model. The last release does not have the bug.

**How it shows.** A view with a retention has a suspended reader. A row expires, and gets a late reading that divides by zero. The view and its running readers fail until that reading is deleted.
Meanwhile the clock stands still, so the readers count other late readings.

**Cause.** To park late changes for the reader, the view's expired groups must go on taking them. So they take their errors too.

**At first only noticed.** When such a group may have raised an error, the view's readers are listed as outdated, whether or not a late change follows.
An error that a group stores is traced to that group. One of an expression over the groups is blamed on any expired group that changed in the same epoch.

**Designs not built.**

- Withholding the errors of expired groups. Errors are counted by their place in the graph and not by row, and the clock may go back over those groups. Their retractions would then be taken off a count that never had them.
  Readers in different cohorts go back to different times, so one set of withheld errors would not do.
- Parking nothing, as in the last release. A reader that meets a bad row in its backlog, after that row has expired, would again fail for good, and would have to be dropped with its history. Here deleting the row ends the failure.

**Fix.** [One clock for a view](../view-clock.md). The view still shows the row, so its query does fail on that reading. A bad reading for a row that it no longer shows fails nothing.

**Test.** `a_late_bad_row_fails_a_view_only_while_that_shows_its_time` in `keeping`.
