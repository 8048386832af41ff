# Which held rows are hidden

## The problem

A hold, a view's stopped clock and a leap of the clocks each delay expiry, so that nothing is lost. Queries went by the same delay. Independent tests, run by models, showed four results:

- [A new view](bugs/new_view_lacks_held_rows.md) differed from its query.
- [A row that was shown](bugs/longer_retention_loses_held_rows.md) vanished under a longer retention.
- [An analyst's failing view](bugs/analysts_view_shows_all_expired_rows.md) changed everyone's answers.
- [An outage](bugs/expired_rows_are_served_after_outage.md) did so for a day.

## The rule

A stream's held rows are hidden from every statement and every fill, unless the statement runs under `read_held` (`node/src/sight.rs`). That was already so while a view was only suspended or behind.
It mends the first two, and the third for streams. Views, keyed tables and leaps are as they were.

A program that finds or corrects the expired row that fails a view now needs `SET read_held = on`.

## What failed

We first hid the rows of every relation by the epoch's `now()`, and left the delayed time to all that cannot be undone. All four scripts held. An independent test then lost data in minutes, each time because two parts of one job went by different times:

| one part | the other | result |
|---|---|---|
| A copy missed a held row | Its `DELETE` reached it | The row was lost. |
| A query missed it | A subquery of a write saw it | The write saved a sum that no query gave. |
| `NOT IN` missed a held key | The `INSERT` was accepted | It overwrote a row that views had counted. |
| After an outage, queries hid a row | A longer retention, or a new view, took it for live | It came back. |

[The decision on clocks](clocks.md) had warned of this. Having writes see what queries see mends the first two. The third would need hidden keys refused, which after a leap rejects sound records.
For the fourth we found nothing that also loses no row to wrong clocks. So all but the rule above was taken back.

Another try must also let the history check see a view's clock, which it cannot if reads hide by `now()`.
