# A reload without `UPDATE` always got `40001`

**Found by.** An independent test of clients, run by a model.

**How it showed.** `TRUNCATE` and `INSERT` of the same key, in one transaction, never committed.

**Cause.** The new row was checked against the one that its own transaction deletes.

**Fix.** A transaction that has used `DELETE` or `TRUNCATE` on a table needs no `UPDATE` for it.

**Wrong guess.** At first a removal counted after `ROLLBACK TO` had undone it, as an independent test of the fix showed.

**Cost.** It may then replace a row that it has not deleted, as its role could by two statements.

**Test.** `roles_grants.slt`. The script showed the bug before the fix. The test was not run without it.
