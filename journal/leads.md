# Suspected bugs, and what is untried

Most of [the known issues](../docs/known-issues.md) have a script. These have none yet. Most come from reading the code, and "seen" marks those that a run showed.

## May lose data or answer wrongly

None is open.

## May crash, stall or refuse

| part | suspicion |
|---|---|
| Memory | The cap may be passed by restoring rows that are too long to be written to that node. So it may by [copies of a long text after a window](bugs/long_text_behind_join_passes_the_cap.md). A long array or JSON value that a window or a constant gives to many rows reserves no memory, as a text does. The budgets overlap, and only one mix of them is tested. |
| Stalls | One huge write, an update of a whole dimension, a large correction or a replacement's exchange holds up other views for seconds (seen). A slightly lossy link, or one that is bad between only two nodes, slows every epoch to a few seconds (seen). A block of thousands of `CREATE TABLE` is quadratic. A row whose copies pass an eighth of `--memory` suspends all views of its source in its cohort, and so does a bug in one of them. |
| Disks | Replicas that are all damaged, each elsewhere, are kept but not mended. Just after the disks fill, `INSERT ... SELECT` can wait 60 s and get `40001`, not `53100` (seen). A node that was away cannot catch up while its disk is nearly full, even on the meta group, so `DROP` then needs both others (seen). A node may not start without a free byte (seen). On full disks, epochs may still stop for a new view over deferred rows, for about a hundred different `now()` filters, or once hours of epochs have used the log's last room. A disk that fills in one leap has no reserves. A half-fetched replica that is also damaged is closed, and not fetched again. |
| Set-aside folders | If two nodes of three set their data aside, the cluster waits. `status` does not mention `untraced.N`, and may advise `recover` though that data is newer (seen). |
| Size | A catalog, and a backup's list of streams and regions, must each fit one message of 64 MiB. |
| Nodes | After `recover`, nodes at new addresses passed `/readyz` without a replica, while the survivor had the only copy (seen once). A node whose clock is behind keeps expired rows on disk that much longer. Restarts and rebuilds copy all of `epoch_history` for busy views. |
| Queries | A large `string_agg` gets `53200` and does not spill (seen). A constant series with an infinite bound gets `0A000` with an internal message (seen). |
| Upgrades | A connection timed out after a restore. It was seen once, and not in twelve more restores. Once a read did not answer after a restore with a long backfill. |
| Renewals | If the backfill of a changed view with history fails, neither the log nor `outdated` says why (seen). An old view that is always behind may keep its heir's backfill waiting, and so corrections too. |

## Not tried

- Runs of over a quarter of an hour under faults; pages that are really dropped after a failed sync; repair on a nearly full disk.
- Zones with clock skew, and a lease under a stopped clock.
- Fan-in from 500 senders in a real query; merges of large cohorts.
- `recover` with holds, backlogs or subscribers; a keyed `TRUNCATE` under faults.
- A large meta command across a change of leader; a backup or `recover` during a backfill; a long renewal at an upgrade.
- Amazon S3; read errors during backups; kills during a restore of held rows; a Kafka cluster of several brokers.
- Power cuts during the checks for old folders; write names that really expire; over 64 segments in a region.
- Blocks that create views over expired rows, under faults; ADBC's `write_id` across reconnects.
- `uuid`, JSON and arrays from Avro or Debezium, and in the random generators; `MERGE` under kills; the renewal of a source's mark after 12 hours.
- Flight SQL behind a proxy, and its JDBC driver; the console over TLS; the alerts on a real cluster.

## Checks that are too lenient

- The statement generator tolerates a scalar's second row, or an overflow of extreme values, that only Tidemark meets.
- The history check allows `53200` for its three largest queries, which do not wait while others hold the memory.
