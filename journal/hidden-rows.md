# Hiding rows is not deleting them

## The problem

A hold, a view's stopped clock and a leap of the clocks each delay expiry, so that nothing is lost. Queries went by the same delay. Independent tests, run by models, showed four results:

- [An analyst's failing view](bugs/analysts_view_shows_all_expired_rows.md) changed everyone's answers.
- [An outage](bugs/expired_rows_are_served_after_outage.md) did so for a day.
- [A new view](bugs/new_view_lacks_held_rows.md) differed from its query.
- [A row that was shown](bugs/longer_retention_loses_held_rows.md) vanished under a longer retention.

## The rule

Reads, subscriptions and sinks hide rows by the epoch's `now()`. Whatever cannot be undone keeps the delayed time: deletion, backups, and the dropping of late changes.
`node/src/sight.rs` is the one place that chooses.

[The decision on clocks](clocks.md) had refused this, because a `DELETE`, a backup or a new view would miss rows that show again. Backups and new views need not read as queries do. A `DELETE` does, and so leaves the rows that wrong clocks hide.

| reader | sees |
|---|---|
| A statement under `read_held` | Just what 0.3.0 showed. That is how the owner finds and corrects a bad row. |
| `ON CONFLICT` | The same in its own table, or it would overwrite a held row that views have counted. |
| `TRUNCATE`, and the check of a new constraint | Every held row. |
| A new view of a stream | No held row. After a leap it goes by the trusted time, since the clocks may be wrong, and has the difference as history. |
| A new view of a held view or keyed table | Its held rows too, since it will be given changes to them. |

## Options

| option | why not |
|---|---|
| Show held rows to the table's owner | The owner's dashboards are the ones that were wrong. |
| Let every `UPDATE` and `DELETE` reach held rows | Built first, so that 0.3.0's way to mend a view would go on working. An independent test then copied one row aside and deleted two, and saved a sum that no query gave. It also found held rows in a replaced view, which the first version allowed. |
| Let only the owner's failing views show them | It leaves three of the four bugs. |
| Choose by the format that a node has in force | A sink that passes the end of the upgrade would never send the loss of the rows that it had shown. So each epoch's record says which rule it has. |

## Costs

- A program that looks for a held row, or corrects one, needs `SET read_held = on`.
- If clocks leap ahead and return, subscribers lose rows and gain them again. That epoch reads the view whole.
- The history check no longer sees a view's clock in each read. The random lives still audit it, under `read_held`.
