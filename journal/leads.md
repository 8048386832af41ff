# Suspected bugs, and what is untried

Most of [the known issues](../README.md#known-issues) have a script. These have none yet. Most come from reading the code, and "seen" marks those that a run showed.

## May lose data or answer wrongly

| part | suspicion |
|---|---|
| Writes | A prepared Flight update whose parameters end early may be saved in part. A repeat does not check that its roles and grants are still there. `ON CONFLICT` does not check the proposed row of a key that it updates. Text `COPY` reads `\.` inside a line as a dot. |
| Names | A feed that began before its table was hidden, and resumes after, may follow the other table. An erasure resolves its name twice. `SET search_path = "a,b"` splits at the comma. |
| Views | The check of a swap runs before its commit, so a view's first rows can expire in between. The review of formats 1 to 3 takes readers to be younger than their sources. A true outage may take history through a condition on `now()`, as a hold does. |
| Sources | They take `PM1.0` for `pm10`. Debezium's days land in 1970 after `date` is widened to `timestamp`. A binary key of a tombstone may delete the wrong row, and a malformed one is only rejected. |
| Files | `load` takes a default that changes slowly, such as `current_date`, for a constant, so a file that leaves its key to one is saved under new keys the next day. It also computes the defaults that a file does not need, and may fail on one. A load by 0.3.0 has no record of its columns, so one between two drops, or before a widening, is not known in another spelling. DuckDB's infinity in nanoseconds loads as a date in 2262 (seen). The end of a period such as `00:15-00:30` is taken for an offset. |
| Operating | `recover` gives up a majority that the command cannot reach either, or any during an upgrade. A bare `init` can found a second cluster on two emptied nodes that are cut off together. A cold store's mount may go between its check and a write, and a stray marker can stop deletions. A view that is created during a `TRUNCATE ... WITH (forget_expired)` escapes its check of owners. |
| Backups | `restore --table` leaves out comments and plain views (seen). `--keep` can delete a backup that is being restored. The manual's query of a backup's files counts only part of the rows after `--keep`. |

## May crash, stall or refuse

| part | suspicion |
|---|---|
| Memory | The cap may be passed by restoring rows that are too long to be written to that node. So it may by [copies of a long text after a window](bugs/long_text_behind_join_passes_the_cap.md). The budgets overlap, and only one mix of them is tested. |
| Stalls | One huge write, an update of a whole dimension, a large correction or a replacement's exchange holds up other views for seconds (seen). A slightly lossy link, or one that is bad between only two nodes, slows every epoch to a few seconds (seen). A block of thousands of `CREATE TABLE` is quadratic. A row whose copies pass an eighth of `--memory` suspends all views of its source in its cohort, and so does a bug in one of them. |
| Disks | Replicas that are all damaged, each elsewhere, are kept but not mended. Just after the disks fill, `INSERT ... SELECT` can wait 60 s and get `40001`, not `53100` (seen). A node that was away cannot catch up while its disk is nearly full, even on the meta group, so `DROP` then needs both others (seen). A node may not start without a free byte (seen). On full disks, epochs may still stop for a new view over deferred rows, for about a hundred different `now()` filters, or once hours of epochs have used the log's last room. A disk that fills in one leap has no reserves. A half-fetched replica that is also damaged is closed, and not fetched again. |
| Set-aside folders | If two nodes of three set their data aside, the cluster waits. `status` does not mention `untraced.N`, and may advise `recover` though that data is newer (seen). |
| Size | A catalog, and a backup's list of streams and regions, must each fit one message of 64 MiB. |
| Nodes | A node that cannot see the cold store passes `/readyz`. With no free inodes, writes hang and get no `53100`. A node exits when it runs out of open files, and one ran on while every sync failed (each seen once). A node whose clock is behind keeps expired rows on disk that much longer. Restarts and rebuilds copy all of `epoch_history` for busy views. |
| Queries | A large `string_agg` gets `53200` and does not spill (seen). A constant series with an infinite bound gets `0A000` with an internal message (seen). |
| Upgrades | A connection timed out after a restore. It was seen once, and not in twelve more restores. Once a read did not answer after a restore with a long backfill. |
| Connectors | A node that reaches its cluster but not Kafka keeps its readers and sinks. A sink whose brokers are all away may say `running` for two minutes. Rows that a source reads back are charged only after they arrive. |
| Turns | A pooled `REPEATABLE READ` transaction that reads first, or one that is retried on other nodes, may still starve. |
| Two releases | A plain view, default or `CHECK` may use SQL that a node of 0.3.0 refuses. |
| SQL | A `HAVING` on a group's key does not keep a `LATERAL` from failing (seen). psycopg cannot leave a pipeline after a `40001` at its commit (seen). |
| Renewals | If the backfill of a changed view with history fails, neither the log nor `outdated` says why (seen). An old view that is always behind may keep its heir's backfill waiting, and so corrections too. |

## Not tried

- By an independent test: the fixes to `recover`, `init`, missing mounts, dropped keyed tables and `TRUNCATE`'s rights; turns, late names and `ON CONFLICT`; and the second fixes to held rows, write names, grants, sources, `unnest`, backups and `load`.
- Runs of over a quarter of an hour under faults; pages of a failed sync that are evicted before the restart; repair on a nearly full disk.
- Zones with clock skew, and a lease under a stopped clock.
- Fan-in from 500 senders in a real query; merges of large cohorts.
- `recover` with holds, backlogs or subscribers; a keyed `TRUNCATE` under faults.
- A large meta command across a change of leader; a backup or `recover` during a backfill; a long renewal at an upgrade.
- Amazon S3; read errors during backups; kills during a restore of held rows.
- Power cuts during the checks for old folders; write names that really expire; over 64 segments in a region.
- Blocks that create views over expired rows, under faults; ADBC's `write_id` across reconnects.
- `uuid`, JSON and arrays from Avro or Debezium, and in the random generators; `MERGE` under kills; the renewal of a source's mark after 12 hours.
- Flight SQL behind a proxy, and its JDBC driver; the console over TLS; the alerts on a real cluster.

## Checks that are too lenient

- The statement generator tolerates a scalar's second row, or an overflow of extreme values, that only Tidemark meets.
- The history check allows `53200` for its three largest queries, which do not wait while others hold the memory.
- The rolling upgrade compares replicas' states only for the meta group, and the others by their answers.
- No test runs every function on every type's edge values.
- `a_cluster_of_format_3_loses_no_change_that_waited` failed once under load, for no known cause, and passed 16 reruns.
- `a_cluster_of_format_1_opens_whole_and_goes_on` got `72000` for a plain query once, on an overloaded machine, and passed 14 reruns. Its `epoch_history` is 1 s, and a read holds its epoch only from its node's next heartbeat, which may be the cause.
- With PostgreSQL and its default seeds, `generated_views_match_their_queries` finds too many of its views empty. CI's seeds pass.
