# A Flight call failed after its write was saved

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** `INSERT ...; SELECT ...` in one call gave `22012` or `57014`, which mean that nothing was saved, and
the row was there. Inside a transaction, the failed query did not stop the commit.

**Cause.** The call committed while the query's rows were still a stream that nobody had started. They ran in `DoGet`,
whose errors never reached the connection.

**Fix.** A call that has something to commit computes its rows first, within the memory that a connection may keep. An
error in `DoGet` fails the block that its query ran in, if that is still the open one.

**Wrong guesses.** Refusing such texts was proposed. They work over PostgreSQL's protocol, and both must mean the same.

**Cost.** A result that follows a write in the same call is held whole. One that is too large gets `53200`, and nothing
is saved.

**Test.** `a_query_that_fails_on_a_row_fails_its_transaction` in `gateway/tests/clients/flight.rs`.
