# Stop cancelled a connection's next statement

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** A click on a statement that had just ended cancelled the next one, in 2 of 2 tries.

**Cause.** The button sent only the pid.

**Fix.** It cancels only if the connection's `query_start` is still the one that was shown. The gap between that test
and the signal, one call between nodes, remains, as it does in PostgreSQL.

**Cost.** None.

**Test.** "Stop spares a connection's next statement, and every statement is listed", in
`crates/gateway/console/test/console.test.js`.
