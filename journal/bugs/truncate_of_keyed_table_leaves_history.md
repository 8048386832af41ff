# TRUNCATE of a keyed table left its history

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A rollup read a view with a retention over a keyed table. After `TRUNCATE`, even with
`forget_expired`, it still had the table's expired rows.

**Cause.** The statement was only a `DELETE`, and a view with a retention drops changes to its expired rows.

**Fix.** The views between the table and its history are filled again before the commit, and take over in its epoch.
[keyed_truncate_ends_subscription](keyed_truncate_ends_subscription.md) has the detail. If one of them has history
from other tables, the statement is refused unless it says `forget_expired`.

The `TRUNCATE` of a stream that runs as a `DELETE` had the same gap, for a row that expired in such a view between the
statement and its commit. That commit now gets `40001`.

**Failed attempt.** The first fix freed the views' state in the epoch of the commit, and filled them afterwards. That
caused four new bugs.

**Not taken.** Deciding when the statement runs: a row may expire before the commit, and the test has one that does.
Refusing always: the manual promises that it works.

**Cost.** Such a `TRUNCATE` lasts as long as those views take to fill. Reloading a keyed table that is joined with an
expiring stream below such a rollup now takes `DELETE`.

**Test.** `view_keyed_history.slt`.
