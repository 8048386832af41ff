# ADBC's commit() raised for a saved commit

**Found by.** An independent test that followed up earlier leads, run by a model.

**How it showed.** While sessions were being terminated, `commit()` raised `57P01`, and the transaction was saved.

**Cause.** `commit()` is two calls, and the second begins the next transaction. That one was refused like a statement.

**Fix.** Beginning only hands out an id, so it now succeeds for a session that was terminated, a role that was locked
out, a node that is stopping, and a token of a socket that is gone. The next statement gets the refusal. A caller that
logs in with every call can still be refused, and its writes are then [refused too](adbc_saves_without_commit.md).

**Wrong guesses.** Answering `40003` would be true enough, but by its source the driver has no transaction at all after
a failed begin, and its next `commit()` follows a null pointer.

**Test.** `the_calls_that_a_driver_makes_by_itself_succeed_where_statements_are_refused` in
`gateway/tests/clients/flight.rs`.
