# A leap of the clocks took a reader's history

**Found by** an independent test of storage, run by a model.

**How it showed.** A view kept an hour, and had `ts > now() - interval '1 day'`. After the clocks were two days ahead for 12 s, its reader's total was 30 for 40.

**Cause.** The condition followed `now()`, and emptied the view. Its clock ran on by the trusted time, so groups became final while they were empty.

**Fix.** The planner notes how far back each condition on `now()` reaches (`Lineage::windows`). A view with readers stops its clock while the leap is longer than such a window less its retention, which is when the condition overtakes expiry.

**Other ways and wrong guesses.** Stopping the clock at every leap was the first plan. But after a true outage of two minutes it would stand for a day, in which a window of two hours drops 22 hours of rows. With the rule above, a true outage stops it only where those rows were lost anyway. Letting the condition go by the trusted time would save them too, but a backlog stores no trusted time for its tasks; it was not built.

**Cost.** Such a view keeps its state for up to a day longer. It takes effect when the upgrade finishes. Still open: a true outage or [a hold](../../scripts/bugs/open/hold_takes_history_through_a_condition_on_now.py) of that length loses the rows that the condition drops, and so can a shorter leap if the condition is on another time than the retention.

**Test.** `a_leap_takes_no_history_through_a_condition_on_now_and_refuses_no_fresh_key` (`tidemark/tests/crashes/clocks.rs`). It was written with the fix, and only the script was seen to fail.
