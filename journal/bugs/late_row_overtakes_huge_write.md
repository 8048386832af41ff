# A reader counted a late row that followed a huge write or a slow expression

**Found by.** The model that mended [late changes at other gates](known_kw1_backlog_counts_late_change.md), as a case that it left.

**How it showed.** A view with a retention was behind, since rows waited at a reader's gate. One of its rows expired, and got a late reading. Its reader counted that.

**Cause.** Newer rows pass such a backlog, or join it without a time. So they are taken at the view's older time.

**Failed attempt, for huge writes and hot keys.** Taking a row early is harmless if it came in time. So only the late ones waited, in a second queue, until the first was empty in all
partitions. That queue held no time still, so a trickle of late rows could not keep the view behind, which is what had ruled out a log in order of arrival.
It [lost its rows](huge_write_loses_late_rows.md), and was taken out again.

**Then only noticed.** The reader is listed in `system.views.outdated`. That happens if input was taken early, and the reader then got a change to a row
that had expired when that input came. The change may have been one that came in time, so a listed view can be right.

| case | why even a sound second queue would not mend it |
|---|---|
| A slow aggregate | The group's other accumulators take the late row at once, and other views share them. |
| A slow expression, or a row for which the view was suspended | A row's late deletion would be in another queue than the row, which would then have to be computed. |
| Rows that are late for one retention and not for another, or whose time does not tell | Waiting could make them late where they were in time. |
| Two inputs that meet without a gate | Nothing can wait there. |

**Fix.** [One clock for a view](../view-clock.md). No row expires while the view is behind, so the reading is not late, and its order does not matter. The reader's number is the same as before; the view now shows it too, and nothing is listed.

**Test.** `overtaking.rs` in `views`, and the two tests `a_late_row_behind_…` in `keeping`.
