# `recover` brings back a row that a surviving transaction deletes

**Found by.** Tests and checks of other fixes, run by models.

**How it showed.** Two transactions in turn delete one row, so the second finds none. `recover` takes back the first, which only the lost nodes had logged. The second's other write stays, and the row is there again.

**Cause.** A write logs the rows that it changes, and not the conditions by which it looked for them. So the second transaction logs the same as one that
deletes a key which never existed. That one rests on nothing lost, and must stay. The same goes for an `UPDATE` that misses a row, and for a `DELETE` that finds only some.

**Fix.** A write logs each table in which such a statement found no row, with the epoch that it read. If that epoch is lost, the table is [fenced](../recovery.md).

**Not taken.** Logging each statement's condition, to try it on the rows that return. A condition can read other tables and views at an epoch that is lost.

**Tests.** `a_table_is_fenced_with_its_views_if_a_write_found_no_row_in_it` (healing) and `a_miss_outlasts_a_flush_and_none_slips_past_a_recovery` (storage).
