# An upsert in REPEATABLE READ starved

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A transaction read a busy row and wrote it back with `INSERT`. All 30 tries got `40001`.

**Cause.** Only `UPDATE` and `DELETE` took a turn, and only after the transaction's epoch had been chosen.

**Fix.** A connection that has lost twice takes its turns before its transaction holds an epoch. Such upserts also
wait for others' turns.

**Cost.** After two conflicts, the table's other writers wait from the transaction's first read on.

**Test.** `a_transaction_that_keeps_losing_holds_back_the_writers_of_all_its_tables`.
