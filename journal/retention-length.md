# How long a retention is

**The problem.** An independent test, run by a model, lost rows with no fault. [A year was 360 days](bugs/retention_of_a_year_is_360_days.md),
and [a local time was read as UTC](bugs/local_time_column_expires_early.md). Reading the code gave a third case: after the clocks go back,
`now() - interval '1 day'` is 25 hours ago.

**The rule.** No row expires while it passes `ts > now() - interval` for the relation's creator. A retention is one fixed length, the most
that its interval can be. Only `Retention` in `catalog` computes a cutoff.

| option | keeps too long | why or why not |
|---|---|---|
| Evaluate `now() - interval` in each epoch | Never | It goes backwards. With a month, it is 28 February on each of 28 to 31 March, and starts that day anew each midnight. Swept groups would return in part. |
| The least value that this expression has yet to take | Under a day | Exact, but the meta group and the regions would need the zones' rules. New rules would then change what a replayed entry does. A month and 30 days have no order, which views that share state need. |
| Refuse months and local times | Never | It refuses what people write, and does nothing for stored definitions. |
| **The longest that the interval can be** | Up to 3 days with months, 1 with years, and an hour where clocks change | The zones' rules are read once, at the definition. The cutoff only rises. |

We first meant to read a local time in its creator's zone and no other. But drivers set the session's zone from their machine, and many programs
keep UTC in a `timestamp`. From Tokyo, such rows would go 9 hours early. So a zone only ever lengthens a retention.
Allowing for every zone would need no creator, but would keep an hour's rows for 13 hours for everyone in UTC.

A view by local hour is usually made with `AT TIME ZONE`, from a session in any zone. So the zones in its plan count too, and those in the plans of the views under it.
A table's writers are unknown: the same bytes are a fresh local time in Los Angeles and an old one in UTC.

## Stored definitions

Formats 1 to 3 stored only a length, and no zone for a table. So every 30 days count as a month, and the zone is the worst: 12 hours west, or a change of the clocks by 2 hours.
That makes 90 days 92, and 360 days 367, since those may have been 11 months and 30 days. Only an interval with parts of both signs can have meant more.

Simply lengthening would be wrong. A cohort's omission, a hold and a backup each name the rows that they lack by a time, from which the cutoff is computed.
With another length, a correction would take a row out of a view that never had it, and a late row would start a swept group from nothing.
So a lengthened retention keeps its former length and the time of the last attempt before the upgrade. Earlier times have the cutoffs that they had, and
the cutoff then stands still until the new length reaches it.

The first attempt of the new release does this, in the log, so a kill changes nothing, and a `recover` that goes back before it does it again. A restore does it as of the backup's time.
Fills, `TRUNCATE` and backups copy the relation whole.

A migration that repeats `CREATE OR REPLACE` would then name a shorter retention than the stored one, and be refused under readers with history. So a view that names
the same interval keeps the retention that it has.

## Changing a retention

At first that cutoff stood still for every row, so [a new row could arrive expired](bugs/new_row_arrives_expired_after_upgrade.md). Someone who lengthens
90 days to 3 years and then loads old history would lose all of it.

| option | why or why not |
|---|---|
| Bring expired rows back | Each replica has deleted different ones, and views that were filled since lack them. |
| Delete the expired rows at the change | It takes a scan, and a claim for each row. Their remains would need a second path. |
| Refuse rows behind the former cutoff | Nothing is lost, but the history cannot be loaded. |
| **A row lives under the retentions since it was saved** | The catalog keeps each former retention with its last moment and the regions' positions then, as it does for a `TRUNCATE`. |

The rows between two changes are a *generation*, with a cutoff of its own that only rises. A piece of one generation is read as before. Only one that
spans a change, or has moved rows, needs its rows' identities, and only while the generations' cutoffs differ.

| it meets | what holds |
|---|---|
| A move | A row keeps its identity, and so its generation. A segment of moved rows is deleted once every generation up to their arrival has let them expire. |
| A correction | An `UPDATE` writes a new row, of the newest generation. The remains have dropped the time buckets behind the former cutoff, so those count as a gap. |
| A fill | An omission names a time and positions, and a generation's cutoff at a past time never changes. |
| A backup | It has no expired rows, so former retentions bind none after a restore. A held stream's are there, and each change ends a tier. |
| `recover` | Positions that it gives out again are freed from former retentions. |
| A view's history | The meta group knows only each cohort's oldest row, and goes by the latest cutoff. It errs towards keeping history. |

A view's own rows have no positions, and a late row would start a swept group from nothing. So a view's cutoff does stand still.

Former retentions are never forgotten. Each takes a few bytes for each region.
