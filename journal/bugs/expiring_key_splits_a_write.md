# Views took a part of a write whose keyed rows were expiring

**Found by.** An independent test of keyed tables with a retention, run by a model.

**How it showed.** While 3,000 rows expired steadily, `UPDATE t SET ts = ts + interval '1 hour'` left a view counting 3,163.
A `DELETE` of 2,778 rows took only 2,595 from it.

**Cause.** An expired row stays stored until it is swept, so a write that had read it was accepted. But views drop changes to
expired rows. They missed the removal of the old key, and took the new one.

**Fix.** An epoch rejects a write if one of its guarded keys has expired by the table's clock, as it does once the row is swept.
Passing the change on instead would be wrong for a view that was filled after the row expired, and so never had it.

**Cost.** A statement that always meets an expiring row would never succeed, so it [holds the table's clock](keyed_row_expires_before_its_epoch.md).

**Test.** `a_write_is_rejected_whole_if_a_keyed_row_that_it_read_has_expired`.
