# TRUNCATE of a keyed table left its history

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A rollup read a view with a retention over a keyed table. After `TRUNCATE`, even with
`forget_expired`, it still had the table's expired rows.

**Cause.** The statement was only a `DELETE`, and a view with a retention drops changes to its expired rows.

**Fix.** Where such a chain of views exists, the `DELETE` commits with `Change::ForgetHistory`. In that very epoch the
meta group finds the views that have history from the table, frees their state, and has them filled again. `COMMIT`
waits for that. If one of them has other sources that expire, the statement is refused unless it says
`forget_expired`.

The `TRUNCATE` of a stream that runs as a `DELETE` had the same gap, for a row that expired in such a view between the
statement and its commit. It now commits with the same change.

**Not taken.** Deciding when the statement runs: a row may expire before the commit, and the test has one that does.
Refusing always: the manual promises that it works.

**Cost.** Readers of those views get `40001` until they are filled. Such a `TRUNCATE` is not run again by itself after
a conflict. Reloading a keyed table that is joined with a stream below such a rollup now takes `DELETE`.

**Test.** `view_keyed_history.slt`.
