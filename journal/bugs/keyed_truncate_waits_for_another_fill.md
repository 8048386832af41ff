# TRUNCATE of a keyed table left its views without state during another fill

**Found by.** An independent test of the fixes to views and transactions, run by a model.

**How it showed.** While another table's `TRUNCATE` was being filled, a keyed table's views gave `40001` for seconds.
A row that expired in that time never reached them.

**Cause.** Their state went at the commit, and their own fill had to wait for the other.

**Fix.** The commit waits instead, while the old state is served. See [keyed_truncate_ends_subscription](keyed_truncate_ends_subscription.md), also for the cost.

**Test.** `the_views_of_a_keyed_table_are_served_until_its_truncation_commits`.
