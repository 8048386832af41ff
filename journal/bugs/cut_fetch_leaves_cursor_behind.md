# A `FETCH` that was read in part left its cursor behind

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** With JDBC's `setMaxRows(5)`, `FETCH 1` after `FETCH 50000` gave row 8,193.

**Cause.** A `FETCH` took rows from its cursor only as its client read them. PostgreSQL runs it to its end first.

**Fix.** Each `FETCH` claims a range of rows, and passes over those before it (`session/src/connection/cursor.rs`).

**Cost.** A client that then reads on in the earlier `FETCH` gets `0A000`. To keep those rows would take memory without a bound.

**Test.** `a_fetch_moves_its_cursor_past_the_rows_that_its_client_leaves`.
