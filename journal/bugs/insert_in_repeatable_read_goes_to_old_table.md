# Insert in repeatable read goes to old table

**Found by.** An independent test of suspicions from a reading of the code, run by a model.

**How it showed.** During a `REPEATABLE READ` transaction, `app.t` came to hide `public.t`. A later `INSERT INTO t SELECT` went to `public.t`.

**Cause.** It was bound by the held epoch's catalog, and its commit looked only at the table that it had found.

**Fix.** That of [the hidden table](insert_goes_to_hidden_table.md).

**Cost.** The commit gets `40001`, where PostgreSQL writes the new table.

**Test.** `a_transaction_and_a_change_of_its_names_have_a_serial_order` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
