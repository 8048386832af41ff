# Rows expired for good if most clocks jumped ahead

**Found by** an earlier test of faults, run by a model.

**How it showed.** With all three clocks 30 days ahead for 20 s, a stream with a day's retention was empty, and `now()` stayed 30 days ahead.

**Cause.** The median of the clocks was believed, and an epoch's time never goes back.

**Fix.** Each node holds its clock against its monotonic time and uptime, and reports a jump ahead of over 5 s. While anything has a retention, the jump is left out until it has lasted an hour. A node that starts has nothing to compare with, so an outage is followed at once. So is a clock that had been before the last epoch.

**Dropped.** Holding back only deletions would keep rows that no epoch can show again. Never believing a jump would leave a paused cluster behind for good.

**Cost.** If the jump was right, as after a pause of all virtual machines, `now()` lags for an hour or until most nodes are restarted. Clocks that are wrong for longer, or when most nodes start, still expire rows: nothing inside the cluster tells that from real time.

**Test.** `a_jump_ahead_is_doubted_for_an_hour_and_a_return_from_behind_is_not` and `a_jump_of_all_clocks_is_not_followed_if_rows_would_expire` (cluster).

Scripts show [the loss that is left](../../scripts/bugs/open/clocks_ahead_at_start_expire_rows.py) and [the lag](../../scripts/bugs/open/true_jump_leaves_now_behind.py).
