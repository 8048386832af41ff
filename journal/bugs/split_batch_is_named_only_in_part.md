# A batch that its driver splits is named only in part

**Found by.** An independent test of the fixes to names, run by a model.

**How it shows.** With autocommit on, psycopg2 sends a lone `SET write_id` and then each row of an `executemany` by itself. If the client fails after 10 of 30 rows, its retry gets `55000` at the second row.

**Cause.** The name covers one write. [What followed it is known](named_batch_of_psycopg2_is_saved_twice.md) only to have been begun.

**No server can finish it.** Take two programs that both send the name, row 1 and row 2, lose their connection, and send the same again. For the first, the rows are one batch, and row 2 must be saved once.
The second has repeated its named write, and both times goes on to a new, unnamed row with equal values, as the interface allows. Row 2 must be saved twice. The bytes are the same, so saving doubles a row of the first, and dropping loses one of the second.
Only a refusal is safe for both, and that is the default. `SET LOCAL` in a transaction names the whole batch.

**Test.** `the_rest_of_a_batch_is_refused_after_its_first_write_was_a_repeat` demands the refusal.

**Closed.** [A lone `SET write_id` is refused](../names-in-transactions.md), so no batch can begin under one. The test is `gateway_names.slt`.
