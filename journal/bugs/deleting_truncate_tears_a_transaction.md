# A TRUNCATE of two streams took half of another's transaction

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** `TRUNCATE orders, lines` ran as a `DELETE`, to keep a view's history. Transactions that wrote both streams
meanwhile kept their order and lost their line.

**Cause.** Each stream's `DELETE` read an epoch of its own.

**Fix.** The commit [locks such streams](truncate_tears_a_transaction.md), reads them again, and deletes the rows that they have gained.

**Not taken.** One epoch for all the streams of a statement. A block with two statements, or with a keyed table, would still tear.

**Cost.** The streams are read twice, and their writers wait from the second read to the commit. A stream that
is emptied alone takes no lock.

**Test.** `a_block_that_deletes_a_streams_rows_empties_its_other_tables_at_the_same_point`, and the second case of
`a_commit_that_empties_two_tables_leaves_each_write_in_both_or_neither` (crashes).
