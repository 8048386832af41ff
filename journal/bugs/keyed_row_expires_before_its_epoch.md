# A keyed row that expired before its epoch was acknowledged, and never counted

**How it showed.** In a keyed table with a retention, an `INSERT` succeeded, yet no view had its row. And an unfiltered
`UPDATE` or `DELETE` ran again for as long as rows kept expiring.

**Cause.** A write was checked by the time of the last epoch, and applied by that of its own. Views drop changes to expired rows.

**Fix.** Its own epoch judges every client's write to such a table, and rejects all of it (`40001`) if one of its keys has expired.
A connection that conflicts twice in a row stops the table's clock for three tries' time, by the meta command `HoldClock`.

| option | why |
|---|---|
| Judge a write by the cutoff that admitted it | Each change would have to carry that cutoff through backlogs, and each view would need its own: one that was filled after the old row expired must not retract it. A row that failed a view could no longer be corrected. |
| Stop the clock for every write | A meta entry for each, and under steady writes nothing would expire. |
| Reject in the epoch, and stop the clock after conflicts | Taken. Readers, fills and sweeps already agree on a stopped clock. |

A hold only helps a write through; no answer rests on it. It ends by itself within a minute of the cluster's clock, so a kill, a `DROP`
or a `TRUNCATE` has nothing to release, and a backup does not keep it. Inserts into such a table are now guarded, so `recover` treats them as it does `ON CONFLICT`.

Sources needed [a further step](source_loses_a_record_that_expires.md).

**Tests.** `keyed_expiring_writes.slt`, `a_hold_is_bounded_and_the_clock_runs_before_the_next`.
