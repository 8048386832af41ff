# An UPDATE starved beside mixed transactions

**Found by.** An independent test of clients' records, run by a model.

**How it showed.** It got `40001` after 30 s beside `INSERT INTO latest; UPDATE offsets`.

**Cause.** A transaction with any `UPDATE`, definition or spool did not wait at the tables that it only inserted into.

**Fix.** Every commit waits at all its tables, before it locks anything.

**Cost.** One more call for each table that a transaction updates.

**Test.** `a_transaction_waits_at_each_of_its_tables_whatever_else_it_does`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
