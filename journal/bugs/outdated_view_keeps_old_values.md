# An outdated view with history gives new rows the old values

**Found by.** A reading of the docs' known limits, and then a run, both by a model.

**How it shows.** After an upgrade, a view whose query now has other values keeps its old graph if it or a reader has history. `system.views` names it.

**Cause.** Its history is inside the old graph's state, and nothing else has it.

**Fixed in two cases,** where the view itself has nothing to lose:

- Only its readers have history. They are now rewired, as under a doubted view. That needs the same types, and a layout of 2 or more: some casts of layout 1
  would take back other values than they gave.
- It has a retention, no longer than its stream's, and its time is the stream's or a bucket of it. All that expired rows gave it has then expired too.
  The review finds that by the rule that frees such rows, and notes it in the view.

Together they mend the usual chain of readings, minutes and days, if the minutes have changed and are few enough to exchange.

**Cost.** More views are filled again after an upgrade, and `UPDATE` and `DELETE` wait for that. A relation and a planner's report have a new field.

**Tests.** `a_doubted_or_changed_view_is_renewed_under_a_reader_that_keeps_its_history` (catalog), and
`a_changed_view_is_renewed_if_all_that_expired_rows_gave_it_has_expired_too` (views).

**Fixed for counts and sums,** averages and variances included, where a view of format 2 takes them straight over one stream and has no retention, but for the shapes below.
Its successor is an *heir*. That one's fill also runs a copy of the old aggregate over the same rows. Once all are read, the old groups less the copy are
exactly the history, whatever arrives later, so each owner adds that to the heir in slices, under a cursor. The old view is served until then, and is never written to,
so a fill that fails loses nothing. Expired rows keep the old values, since nothing else is left of them.

| what could spoil it | the rule |
|---|---|
| Rows wait for the old view or the copy | No slice is taken. The fill fails if that view is suspended. |
| A held row goes into the history, and is corrected later | No such fill starts while its stream is held. |
| Another view shares the heir's groups | No other view in its cohort names the stream. |
| A total gets another's history | Two calls are paired only if they are equal, or have the same place in equal expressions, and agree in function, types and columns. |
| The old state lacks rows that the table has | A count below zero fails the fill. |
| A later `CREATE OR REPLACE` takes the heir to have no history | Its cohort is noted as having an expired row. |

**Cost.** Each such view reads its stream by itself, five seconds after the last, and `UPDATE` and `DELETE` wait during each fill. It then has a cohort of its own for good, and
so shares no work with the other views of its stream. A relation, a planner's report, a fill and a slice have a new field.

**Tests.** `heirs.rs` (views), with deferred rows, backlogs and readers, and `aging_listed` in the archive of format 2. Five such views, of up to 200,000 groups, were also upgraded
from 8ad98c4 on three nodes under load, once with four kills as their fills began. They matched a model then, after a `DELETE`, and after a restore.
The first run differed, and the model was wrong: it gave the new values to rows that had arrived expired between the upgrade and the fill.

**Any other view** that shows its own history is [fenced](../fences.md) until its owner replaces or accepts it. `heirs.rs` (keeping) shows that for a maximum.

| such a view | why it has no heir |
|---|---|
| Has an extreme or a top | Those do not subtract, and their remains belong to the old cohort. |
| Has a join, a window, a distinct count or rows of its own, reads a view, or has both a filter and a key that can fail | Its history is in other operators, or is reached through them. That was not built. |
| Has a retention | It drops late changes by the clock, so its groups are not the sum of its rows. |
| Is of 0.1.0, or takes other types | Some casts no longer give what they gave its state, and accumulators must keep their types. |
| Has a changed function around a changed total, as `ln(sum(kw))` under a changed filter | `pair_calls` needs an equal call or an equal expression around it, and has neither. A looser rule could give a total another's history, and was not tried. |
| Has a `ROLLUP`, or a key of plain `numeric` | Each was seen once. The cause was not traced. |

An independent test of upgrades, run by a model, found the last two rows, which the manual had called mended. Those views keep their history and are fenced.

These other designs were worked out on paper:

| design | why not |
|---|---|
| Change the kernels in place | Each earlier row would be retracted with another value than it was added with. No column could change its type. |
| Choose the kernel by a row's position | A restore does not keep positions, and neither backlogs nor deferred rows have them. |
| Choose it by a row's time | Rows of the far future put the change off for good, and late rows get the old values. |
| Change only the last expressions | Stored errors, subscribers and readers all rest on the old ones. It mends no filter or argument. |
| Keep the old view for old buckets, under a union | It computes and stores everything twice for good, and mends no total. |

**Open.** [A script](../../scripts/bugs/open/outdated_view_keeps_old_values.py) shows it for a maximum of 0.1.0. The same view of 0.2.0 equals its query.
