# The console said "Cancelled" of a view that was made

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** Cancel near the end of a `CREATE MATERIALIZED VIEW` left a running view in 7 of 22 tries.

**Cause.** The editor cancelled by dropping its request, and so never learnt the outcome.

**Fix.** A request can carry an `application_name`. Cancel sends `pg_cancel_backend` for that name, and waits for the
answer of the run itself.

**Cost.** One more optional field of `POST /sql`. A cancel takes a second connection; if the role has none left, the
request is dropped and the editor says that the outcome is unknown.

**Test.** "a cancel that comes too late says that the statement ended", in
`crates/gateway/console/test/console.test.js`.
