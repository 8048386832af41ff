# Which held rows are hidden

## The problem

A hold, a view's stopped clock and a leap of the clocks each delay expiry, so that nothing is lost. Queries went by the same delay. Independent tests, run by models, showed four results:

- [A new view](bugs/new_view_lacks_held_rows.md) differed from its query.
- [A row that was shown](bugs/longer_retention_loses_held_rows.md) vanished under a longer retention.
- [An analyst's failing view](bugs/analysts_view_shows_all_expired_rows.md) changed everyone's answers.
- [An outage](bugs/expired_rows_are_served_after_outage.md) did so for a day.

## The rule

Every statement hides the same rows, unless it runs under `read_held` (`node/src/sight.rs`). So do subscriptions and sinks.

| relation | hides by |
|---|---|
| A stream | The trusted time |
| A keyed table | The trusted time, by which it also refuses keys |
| A view | `now()` |

A program that finds or corrects the expired row that fails a view needs `SET read_held = on`.

[No new view gets held rows](bugs/new_reader_counts_held_rows.md).

## Why a table shows them after a leap

[Nothing tells an outage from wrong clocks](clocks.md#what-no-server-can-tell), so both runs get the same answers. Suppose that queries hide the rows which only the leap has expired.
In the run with wrong clocks those rows are live, and must be there when the clocks return. Meanwhile a job copies a customer's rows elsewhere, and deletes them. Its `DELETE` can do one of three things:

| it | result |
|---|---|
| Reaches the hidden rows | Confirmed rows are lost, since the copy missed them. |
| Misses them | Rows come back after their `DELETE` was confirmed. |
| Is refused | So it is after every true outage, for a day, and the cluster does not recover by itself. |

Showing a real row for the length of the outage does less harm than any of these. `ALTER SYSTEM ACCEPT CLOCK` ends it. No statement changes a view's rows, so views have no such choice to make.

## Why an outage that is proved is still a leap

A machine that has not rebooted can prove an outage by its uptime, so the cluster could believe that one at once. We tried the effect with `ALTER SYSTEM ACCEPT CLOCK`, after 75 s without a node.
Producers then sent 70 rows, one for each of the last 70 s, to relations that keep 40 s:

| the outage | a view's reader counted | a keyed table |
|---|---|---|
| Is a leap | 70 | Took all 70 |
| Is believed | 39 | Refused the write with `23514` |

So the delay also saves what producers have kept through the outage. Believing it would trade expired rows that are shown for fresh ones that are lost, and was not built.

## Readers that now() could reach

A view's clock can stand while `now()` moves. A change that `now()` then makes to a hidden row reaches the view's readers, which should have kept that row as history.
Three fixes taught filters to spare such rows, and each left [more shapes](bugs/hold_takes_history_through_a_condition_on_now.md).

| option | result |
|---|---|
| Teach more operators | Three designs for a view beneath were worked through, and each lost other rows. |
| Fence every such reader at the upgrade | It stops right views for a loss that needs a hold, and a fence does not stop the loss. |
| **Refuse new ones, and fence an old one when it happens** | Chosen. No new view can lose history this way, and no old one does so in silence. |

The refusal plans the hiding view alone, and asks whether every use of the clock under it is one of its own filters that can lag (`views/src/hidden_rows.rs`).
The fence asks the same of the running plan, which also sees a filter that an earlier release shared. It reuses the report of late changes, so it adds no state and no entry of a log, and the reader is unreadable from the epoch of the change on.
It can fence a reader that is right: a late row for a hidden time looks the same. That needs one of the refused shapes and a hold.

After an outage the same doubt holds for a new reader's first rows, so that reader is refused until `ACCEPT CLOCK` (`node/src/leaps.rs`).

## What failed

We first hid the rows of every relation by the epoch's `now()`, and left the delayed time to all that cannot be undone. All four scripts held. An independent test then lost data in minutes, each time because two parts of one job went by different times:

| one part | the other | result |
|---|---|---|
| A copy missed a held row | Its `DELETE` reached it | The row was lost. |
| A query missed it | A subquery of a write saw it | The write saved a sum that no query gave. |
| `NOT IN` missed a held key | The `INSERT` was accepted | It overwrote a row that views had counted. |
| After an outage, queries hid a row | A longer retention, or a new view, took it for live | It came back. |

[The decision on clocks](clocks.md) had warned of this. Having writes see what queries see mends the first two. The third would need hidden keys refused, which after a leap rejects sound records.
For the fourth we found nothing that also loses no row to wrong clocks. So it was taken back, but for streams under a hold.

The rule above came later. It hides no table's rows by `now()`, which avoids both. The history check, the lives and the archives read both with and without `read_held`.
