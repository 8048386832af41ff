# ADBC hung after an ingest's source had failed

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** The reader of an ingest raised after one batch. The next call on the connection, even `rollback()`,
never returned.

**Cause.** The driver neither closes nor cancels that call, and it held the connection while it waited for batches.

**Fix.** A call whose batches have stopped for 10 s is cancelled if another call waits. Like any cancelled call it saves
nothing and fails its transaction. Waiting for parameters now also ends with `statement_timeout` or a cancel.

**Wrong guesses.** Ending the stream normally would save a part. Cancelling at once would break clients that make calls
from two threads.

**Cost.** The next call waits up to 10 s. A source that pauses for that long, while its connection has another call
waiting, is cancelled too.

**Test.** `an_ingest_that_its_client_has_abandoned_gives_way_to_the_next_call` in `gateway/tests/clients/flight.rs`.
