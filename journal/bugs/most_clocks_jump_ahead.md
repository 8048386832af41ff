# Rows expired for good if most clocks jumped ahead

**Found by** an earlier test of faults, run by a model.

**How it showed.** With all three clocks 30 days ahead for 20 s, a stream with a day's retention was empty, and `now()` stayed 30 days ahead.

**Cause.** The median of the clocks was believed, and an epoch's time never goes back.

**First fix.** Each node doubted a jump of its own clock for an hour. Clocks that were ahead at a start still expired rows, and a true jump left `now()` behind for that hour.

**Fix.** [An epoch has two times](../clocks.md). `now()` follows the clocks, also back. Expiry leaves a leap out for a day.

**Cost.** After an outage, rows expire late for a day. Clocks that are wrong for longer still expire rows: nothing inside the cluster tells that from real time.

**Tests.** `clocks_that_were_a_month_ahead_lose_no_row_of_a_table_or_view` (crashes), and `leaps` in `meta` and in `views`.
