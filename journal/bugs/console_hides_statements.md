# The Queries page said that nothing ran

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** It showed "No statement is running" during a `CREATE MATERIALIZED VIEW`, and "Nobody else is
connected" to an ordinary role.

**Cause.** It listed `system.queries`, which has only queries, and left out the connections whose state the role may not
see.

**Fix.** It lists every active connection, with its query's figures if there are any, and lists strangers' connections
without their details.

**Cost.** None.

**Test.** "Stop spares a connection's next statement, and every statement is listed", in
`crates/gateway/console/test/console.test.js`.
