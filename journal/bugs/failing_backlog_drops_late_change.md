# A backlog dropped a late change that a failing view takes

**Found by.** The model that mended [the opposite case](backlog_with_mended_error_counts_late_row.md), from reading. Another reproduced it.

**How it showed.** A suspended view with a retention got a row that would fail it. Another row then expired, and got a late reading. After `RESUME` the reader
lacked that reading. Unbroken, the view would have been failing, and so have taken it.

**Cause.** A step of catching up ended only where one of its own changes would expire. The bad row was far from that, so the time jumped past the other row's expiry before the view failed.

**First fix, since removed, where the view's times are buckets.** A step ends when the next bucket expires, whatever its changes are. So the failure is seen before any row expires.

**What that left.** Without buckets a row may expire in any epoch, so the very epoch of the failure must be known.
Only changes that came after their rows had expired are dropped.

**Failed attempt.** Each change was given its arrival as its deadline, so that a backlog is replayed epoch by epoch. The script then held. But 300 epochs of backlog took 302 to
catch up, where `rows_that_are_far_from_expiring_are_taken_many_epochs_at_a_time` allows 11. Under load a day's suspension would take two more, for every such view, whether or not it fails.
Going back after a failure does not help: a step's state cannot be undone once it has committed, and a row that is deleted within its step fails nothing.

**Fix.** [One clock for a view](../view-clock.md). It stands still from the suspension on, whether or not a waiting row will fail the view.

**Test.** `a_view_that_fails_and_heals_as_it_catches_up_drops_only_what_comes_after_that` in `views`.
