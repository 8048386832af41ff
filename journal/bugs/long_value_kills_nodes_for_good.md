# One long text killed nodes again after every restart

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A hundred views had `max(note)`. One acknowledged row with 8 MB of text took each node that read it
past twice its memory, and no view was suspended.

**Cause.** Each task may keep a copy of its input without asking, and nothing added those copies up. An aggregate of
plain columns has no queue of its own.

**Fix.** Rows with a text of 4 KiB or more are first tried, without effect, where they enter a cohort. The copies that
its aggregates, tops and stored rows would keep, beyond four, are reserved. Rows that do not fit wait in the cohort's
queue for that source, and go on a few at a time. One that can never fit suspends the cohort's views of that source. A
long constant now counts as text too. Nothing stored changes, so views of earlier releases are covered.

**Wrong turns.** Two designs were dropped before they were built. Stopping each aggregate by itself would queue the row
a hundred times. Counting copies from the plan alone would suspend twenty views of which one filter passes the row.

**Cost.** At first it [suspended views that had worked](long_value_suspends_every_view.md). Expressions over long texts are evaluated twice in a cohort that could keep over four copies. Views that share
the cohort and the source wait or are suspended together, even those that do not keep the text. Deletions of a stream's
rows are not held back, nor are the stored rows that fill a view of a keyed table.

**Test.** `a_long_value_that_views_would_copy_past_their_memory_suspends_them_until_there_is_more`,
`long_values_that_many_views_copy_reach_them_a_few_at_a_time` and
`a_long_value_costs_nothing_for_the_views_that_do_not_keep_it`.
