# A silent reconnect lost a Flight session's settings

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** Without a handshake, nothing told a client that gRPC had reconnected between its `SET write_id` and its ingest, which then had no name. A time zone was lost likewise.

**Cause.** Only a handshake or a transaction gave the token that another socket refuses.

**Fix.** So does any call that leaves its session with settings of its own.

**Cost.** Such an ADBC connection ends with its socket, as one with a handshake does. A name in a header or in an ingest's option does not bind it.

**Test.** `a_setting_without_a_handshake_is_given_the_token_that_shows_a_reconnect` in `gateway/tests/clients/flight.rs`.
