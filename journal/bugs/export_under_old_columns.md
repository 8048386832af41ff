# export wrote values under old columns

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** Just after a view was replaced, `export` through another node wrote the new values under the old
names, with exit 0.

**Cause.** It took the names from a prepared statement, which is bound by the catalog that the node happens to know, and
then ran the query as another statement.

**Fix.** It begins a `REPEATABLE READ` transaction, and holds an epoch by declaring a cursor for the query. The
description and the rows are then both of that epoch.

**Wrong guesses.** Announcing replacements to all nodes would only narrow the race. Holding the epoch with `SELECT
current_epoch()` would not wait for a view that is catching up, as the query itself does.

**Cost.** The query is planned once more.

**Test.** `an_export_has_the_columns_of_the_epoch_that_its_rows_are_from` in
`tidemark/tests/commands/files/overlaps.rs`.
