# Flight clients shared a session behind a proxy

**Found by.** An independent test of clients, run by a model.

**How it showed.** A proxy put two ADBC clients on one HTTP/2 connection. One's confirmed `INSERT` joined the other's transaction, and was rolled back.

**Cause.** A session belongs to its socket, and every handshake got the same one and the same token.

**Fix.** Each handshake gets a token of its own. While the session has a transaction or settings, only calls with the token that made them are let in.

**Wrong guess.** At first a handshake ended the earlier token. An independent test, run by a model, showed that this stops threads that share a client and each log in.

**Rejected.** A session for each handshake would never learn that its client has left, since the proxy keeps the socket.

**Cost.** Behind such a proxy, one client's transaction or `SET` shuts the others out. A client that logs in again after a `SET` must connect again. Clients that make no handshake send nothing that tells them apart, and still share.

**Test.** `clients_of_one_socket_share_no_transaction_or_setting`.
The finder's script showed the bug. The test was written with the fix, and was not run without it.

**Closed.** [State belongs to a token](../flight-tokens.md). The tests are the one above, and `a_setting_without_a_handshake_serves_only_the_caller_that_takes_its_token`.
