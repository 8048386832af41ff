# Half an ADBC transaction was saved after a reconnect

**Found by.** An independent test of clients, run by a model.

**How it showed.** ADBC sent Basic authorization in every call, with `autocommit=False`. Its node restarted between two ingests. The
second was saved at once, and `rollback()` succeeded.

**Cause.** gRPC reconnects silently. A transaction's id was trusted to reveal that, but the driver's ingest carries none, and without a
handshake there was no token. On the new socket the ingest looked like any other outside a transaction.

**Fix.** The reply to `BeginTransaction` gives a caller that has no token its socket's, in the header `authorization`. ADBC uses that from
then on, so its next call on another socket gets `28000`.

**Not chosen.** Refusing a transaction without a handshake would stop ADBC's default mode on a node without a password.

**Cost.** Such a connection no longer outlives its socket, like one that began with a handshake. A client that ignores the header
and also leaves out the transaction's id cannot be told from one that has no transaction.

**Test.** `a_transaction_without_a_handshake_is_given_the_token_that_shows_a_reconnect` in `gateway/tests/clients/flight.rs`, and
with the real driver `test_a_transaction_without_a_handshake_ends_with_its_socket` in `scripts/clients/test_adbc.py`.
