# A repeat that was rolled back dropped the rest of its transaction

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** A named `UPDATE` was sent again inside a savepoint, and found to be a repeat. After `ROLLBACK TO`,
a new row was inserted. `COMMIT` succeeded and saved nothing.

**Cause.** The savepoint restored the name, but not the finding that the transaction is a repeat.

**Fix.** It restores that too, and `READ ONLY`.

**Cost.** None.

**Test.** `guards.slt`.
