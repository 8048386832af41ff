# A transaction over two tables starved

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** It updated a quiet table, and then a busy row of another. All 30 tries got `40001`.

**Cause.** It took one turn, at the first table that it changed.

**Fix.** It takes turns at all the tables of the transactions that it has lost, in the order of their ids, so that
there is no deadlock.

**Cost.** The writers of its quiet tables wait too.

**Test.** `a_transaction_that_keeps_losing_holds_back_the_writers_of_all_its_tables`.
