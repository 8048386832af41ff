# A leap of the clocks took a reader's history

**Found by** an independent test of storage, run by a model.

**How it showed.** A view kept an hour, and had `ts > now() - interval '1 day'`. After the clocks were two days ahead for 12 s, its reader's total was 30 for 40.

**Cause.** The condition followed `now()`, and emptied the view. Its clock ran on by the trusted time, so groups became final while they were empty.

**Still open.** Stopping the view's clock at every leap was the first plan. But after a true outage of two minutes it would stand for a day, in which a window of two hours drops 22 hours of rows.
We then had the planner note each condition's window, and stopped the clock only while the leap was longer than a window less the retention. The script held. An independent test then lost rows after a true outage, under a second and longer window, so it was taken back.

Not tried: going by only the longest window; planning a condition away where the retention implies it; and letting it go by the view's clock. The last two would also mend [the same loss during a hold](../../scripts/bugs/open/hold_takes_history_through_a_condition_on_now.py).

**Test.** [Its script](../../scripts/bugs/open/clock_leap_takes_a_readers_history.py), which is expected to fail.
