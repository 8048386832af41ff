# Holds that lapse

## The problem

A view that fails holds its streams, so that the row to blame can be corrected. Any role with `SELECT` and `CREATE` could so keep a stream
from expiring for ever, by mistake, and [stop a view's clock](view-clock.md) too. With 400 analysts, some forgotten view always fails.

## Options

Only the last was built.

| option | why not |
|---|---|
| Only an owner's views hold | An analyst's view would fail for good on a row that arrives expired, with no time to correct it. |
| Drop the view's state after a time | It would bound the backlog too. But a timer would destroy history that nothing can replace, even of a view that was only suspended. |
| End holds when disks run short | The rows go only after `epoch_history`, which may be too late, and no one could tell when a view is at risk. |
| A limit for each view | A hold keeps all that expired since it began. Views that fail in turn would keep it for ever. |
| Move the hold forward to the next view's stop | That view's backlog has late rows which counted by the earlier time. |
| One deadline for the relation | A view that is behind for one epoch just then would be fenced for another's fault. |
| One limit for the relation, of which each view gets half of what is left | Chosen. A latecomer gets little time only at the end of an unbroken chain of stops. |

The limit is the retention, and at most 7 days. So a steady stream at most doubles, and one of 90 days grows by 8%. A lone view gets
a long weekend. There is no setting: ownership already says which views matter.

A lapse takes no state. Only a reader that may miss a view's changes is fenced. A failing view is not: it gives its error or the right answer.

## Where it meets other things

| event | what happens |
|---|---|
| A kill | The deadlines are in the meta group's state, and the lapses in the catalog. Both change only as an epoch commits. |
| An outage, or wrong clocks | The deadlines count the time that the cluster has run. |
| A fill or `TRUNCATE` | It holds its sources until it ends, whoever owns the view. New state lifts the fence. |
| A merge, or a replacement | What a fenced reader may have missed counts as history, so neither fills it again unasked. |
| A backup and restore | The fence comes back. The deadlines start afresh. |
| `recover` | Both stay as the meta group's survivor has them. |
| A new owner | A view that gains the rights of the source's owner [holds again](bugs/lapsed_hold_outlasts_new_owner.md), from then on. |
| An upgrade | The time counts from the first epoch of format 4. Earlier entries replay without lapses. |

An independent test tried a restore, `recover` and an upgrade with such holds. No test in CI does.

## What is left

A view's own state has no quota, and neither has the backlog of a suspended one. So an analyst can still fill the disks with
`SELECT * FROM readings`, running or not. Fills that overlap without end would also keep a hold.
