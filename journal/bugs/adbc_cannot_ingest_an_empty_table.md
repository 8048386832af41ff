# ADBC could not ingest an empty table

**Found by.** An independent test of clients, run by a model.

**How it showed.** `adbc_ingest` of an Arrow table without rows gave "Unhandled Error: Command is missing".

**Cause.** The driver (1.13) sends its command with the first batch, and such a table has none. The call arrives with no message at all.

**Fix.** None is possible in the server, which learns neither the table nor the mode. To report success would be wrong for `create` and `replace`.
The error now names the cause, and what works: a record batch with no rows.

**Cost.** None.

**Test.** `an_ingest_that_sends_nothing_is_told_why_it_fails`.
