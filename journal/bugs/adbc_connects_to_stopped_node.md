# ADBC connected to a stopped node, and saved what it rolled back

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** A connection with Basic authorization in every call was opened while its node restarted. That gave only a Python
warning. A later `DELETE` was saved, though the program rolled it back.

**Cause.** The driver asks once whether there are transactions, and [takes a failure for a no](adbc_connects_into_autocommit.md). Without a
handshake, nothing else fails.

**Fix.** The driver takes its authorization from replies ([not always](adbc_misses_its_mark.md)). The answer to that question gives it back with a mark. A write is refused if
it comes from this driver, by its user agent, with neither that mark nor a token.

**Wrong guesses.** That the server cannot tell, as it never sees the failed call. It does see that the call is missing.

**Not chosen.** Remembering the question on the socket, or answering it with a token. Either would stop the writes of a connection in
autocommit once gRPC has reconnected.

**Cost.** A connection that wants autocommit looks the same, so it too must be opened again if its node was down or its login was not yet
given, and once after the upgrade. One reply carries the caller's own authorization.

**Test.** `test_a_driver_that_was_not_told_of_transactions_saves_nothing` in `scripts/clients/test_adbc.py`. The test after it shows that
a reconnect still works.
