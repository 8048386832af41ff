# An update failed on a row that its transaction had deleted

**Found by.** Tests and checks of other fixes, run by models.

**How it showed.** After `DELETE` by key, an `UPDATE` of that key that computes NULL for a `NOT NULL` column got `23502`. PostgreSQL 15 finds no row, and the manual promises `0A000`.

**Cause.** Statements by key read the saved rows, and a row that is changed twice is noticed only when its new values are there. Computing or checking those failed first.

**Fix.** After a data exception or a violated constraint, such an `UPDATE` finds its rows again without the new values. If the transaction has changed one of them, it gets `0A000`.

**Not chosen.** Listing the keys before the rows are checked. That leaves a division by zero as it was.

**Cost.** One more read before such an error, in a transaction that has changed rows by key.

**Test.** `an_update_does_not_fail_on_a_value_that_its_transaction_has_replaced` (gateway).
