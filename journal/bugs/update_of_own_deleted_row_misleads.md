# An update fails on a row that its transaction has deleted

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** After `DELETE` by key, an `UPDATE` of that key that computes NULL for a `NOT NULL` column gets `23502`. PostgreSQL 15 finds no row, and the manual promises `0A000`.

**Cause.** Not traced. The new row seems to be checked before the transaction's own writes are.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/update_of_own_deleted_row_misleads.py) is an expected failure.
