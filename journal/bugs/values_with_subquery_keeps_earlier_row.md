# VALUES with a subquery kept an earlier row of a key

**Found by.** Another independent test, run by a model.

A second test found [the same bug](values_with_subquery_lose_order.md), with a small table in the subquery.
The cause, the fix and the test are there.
