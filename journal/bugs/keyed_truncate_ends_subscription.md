# TRUNCATE of a keyed table ended a subscription

**Found by.** An independent test of the fixes to views and transactions, run by a model.

**How it showed.** A client followed a view that had history from a keyed table. At `TRUNCATE` its feed ended with
`40001`, and so did each try to resume it.

**Cause.** The first fix for [truncate_of_keyed_table_leaves_history](truncate_of_keyed_table_leaves_history.md) freed
the view's state at the commit, and filled it afterwards. The epochs in between had no view.

**Fix.** It goes the way of a stream's `TRUNCATE`. Before the commit, a new cohort is filled with the views between the
table and its history, and with their readers. The table is withheld from that cohort. In the epoch of the commit the
cohort takes over, and gets the rows that the table has then. The old state is served until that epoch, and stays if
anything fails. Views that are not on that way keep their state, and see a deletion.

**Not taken.** Filling only the views that have history, from the old view with the retention. That one drops the
deletions of rows that expire during the fill, so the new state would have history too.

**Cost.** The `TRUNCATE` waits for those views to fill, and for any other fill that takes views over. It fills a chain
that reads only the table even if no row has expired yet, since one may before the commit. A block cannot also correct a
stream that those views read (`0A000`).

**Test.** `a_subscription_goes_on_through_the_truncation_of_a_keyed_table_that_gave_history`.
