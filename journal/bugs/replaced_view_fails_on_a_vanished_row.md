# A replaced view failed on a row that had vanished

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** A view failed on a row that was past its retention, and was replaced by a query that fails on it too.
The row left the table, and the new view failed for good.

**Cause.** The hold ended in the commit that finished the fill. That epoch had the old view's error, and none of the new
one, which it did not serve yet.

**Fix.** A hold ends only if both the epoch's catalog and the newest one allow it. A fill also
[starts a hold](resumed_view_fails_for_good.md), for the rows that would expire during it.

**Cost.** A hold lasts one epoch longer after a fill.

**Tests.** `a_stream_is_held_from_the_start_of_a_fill_until_its_view_is_served_without_error`, and `view_holds.slt`.
