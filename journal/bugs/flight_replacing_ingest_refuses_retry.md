# A named ingest that made its table failed on its retry

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** In the mode `create`, the retry got `42P07` from the last release, which an earlier fix had mended. In the mode `replace` it still got `0A000`, though its rows were saved.

**Cause.** The first try had no table to drop. The second had, and a name is refused for a transaction that drops one.

**Fix.** A named `replace` first tries to create the table, which a repeat is excused from. Otherwise it is refused as before.

**Cost.** None.

**Test.** `a_named_ingest_that_has_created_its_table_can_be_sent_again` in `gateway/tests/clients/flight.rs`.
