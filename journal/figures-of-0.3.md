# Figures of release 0.3.0

These figures are at default settings, and of `d01a8974`, a late build of 0.3.0, unless they say otherwise. Three nodes and the load generator share one 32-core AMD EPYC virtual machine
and one disk. Every write is synced to three replicas. [The benchmark](../docs/benchmark.md) has the method.

## Streaming into views

`tidemark bench --profile dense --seconds 150` sends 3,000,000 rows/s by binary `COPY`, under 150 views, 150 dashboards and 40 analysts.
The two builds ran in turn, three times each. Every run was valid but the second of 0.2.0. A \* marks a turn in which the machine's host kept its CPUs waiting, for 130 to 600 s in all, against under 5 s in the others.

| | 0.3.0 (`345d2f6a`) | 0.2.0 (`122c9026`) | target |
|---|---|---|---|
| Freshness p50, s | 0.26\*, 0.23\*, 0.17 | 0.24, 4.82\*, 0.25 | |
| Freshness p99, s | 2.44\*, 6.88\*, 0.41 | 3.56, 20.2\*, 2.75 | 0.25, **missed** |
| Freshness, worst, s | 3.60\*, 8.00\*, 0.60 | 4.42, 21.0\*, 3.51 | 1, **missed** |
| Write acknowledged, p99, s | 0.17\*, 0.66\*, 0.07 | 0.92, 13.4\*, 1.03 | |
| CPU-seconds for a million rows, over all nodes | 3.84\*, 3.92\*, 3.61 | 3.80, 3.25\*, 3.76 | half of 0.2.0's, **missed** |
| Bytes written to disk for a row, over all nodes | 126\*, 126\*, 128 | 210, 194\*, 209 | 110, **missed** |
| Largest node's peak memory, GiB | 4.7\*, 4.8\*, 4.4 | 4.9, 5.6\*, 4.7 | 4, **missed** |

Two runs of 100 s of `aec89a32`, on another such machine, had a p99 of 0.63 and 0.24 s, and took 3.47 and 3.34 CPU-seconds. One of `d01a8974` between them had 0.99 s and 3.30.
The p99 depends on [spells](congestion.md#on-a-quiet-machine) in which the shared disk is slow. The targets are for runs of 300 s, which were not made.

Each turn also had the [other workloads](../docs/benchmark.md#other-measurements):

| | 0.3.0 | 0.2.0 | target |
|---|---|---|---|
| `small` for 30 s: cores | 3.35\*, 3.18\*, 2.90 | 3.31, 3.55\*, 3.20 | 1.2, **missed** |
| Its p99, s | 0.35\*, 0.16\*, 0.16 | 0.16, 0.16\*, 0.16 | 0.25 |
| The second for 20 s: CPU-seconds for a million rows | 5.56\*, 4.92\*, 3.97 | 4.23, 5.75\*, 4.42 | half, **missed** |
| The third, likewise | 34.0\*, 31.3\*, 30.2 | 36.9, 43.0\*, 38.1 | a third, **missed** |

## Faults, higher rates and Kafka

Each line is three runs of 30 s, or 45 s for the freeze. The faults hit the coordinator. Kafka's broker shares the machine.

| `--profile dense` with | valid runs | freshness p99, s | worst, s | CPU-seconds for a million rows | target |
|---|---|---|---|---|---|
| `--fault kill --fault-seconds 12` | all | 0.98, 1.46, 0.86 | 1.13, 1.70, 1.22 | 3.2 to 3.8 | Worst 1.5 s, **missed once** |
| `--fault freeze` | all | 2.37, 2.96, 2.38 | 3.21, 3.39, 3.21 | 3.4 to 3.5 | Worst 2 s, **missed** |
| `--rate 6000000`, folders in memory | **last two** | 8.35, 0.36, 0.36 | 8.66, 0.44, 0.44 | 2.3 to 2.5 | |
| `--rate 10000000`, folders in memory | **last one** | 6.10, 6.75, 0.57 | 6.41, 6.86, 0.68 | 1.9 to 2.0 | Valid for 60 s, **missed** |
| `--writer kafka --rate 1500000`, as JSON | all | 0.88, 0.77, 0.53 | 1.03, 0.89, 0.69 | 6.9 to 7.2 | p99 1 s |
| `--writer kafka --kafka-format avro` | **none** | 3.07, 2.84, 2.19 | 3.24, 3.01, 2.40 | 3.6 to 3.8 | 3,000,000 a second, **missed** by 3 to 5% |

## Against ClickHouse

In three runs of [`scripts/compare-clickhouse --runs 1 --seconds 30`](../docs/clickhouse.md), a million rows took three replicas 2.67, 2.31 and 2.28 CPU-seconds.
They took one unreplicated ClickHouse 0.91, 0.95 and 0.91. The ratio is 2.5, and the target of 1.0 is **missed**. One replica stores 8.8 bytes a row, and ClickHouse 8.9 with its smallest codecs.

## TPC-H

`scripts/tpch --scale 10 --away --memory 16GiB --settle 30` took 5.3, 4.7 and 4.8 s for all 22 queries in three runs, with every answer right.

## Large statements

Three nodes of an earlier build of 0.3.0, with `--memory 1GiB` and their folders in memory, once, beside far more other work than cores. The rows have three columns.

| statement | seconds | largest node's peak, MiB |
|---|---|---|
| `CREATE TABLE AS` of 500 million rows, while a write and a read of another table's view took at most 0.3 s | 68 | 363 |
| `INSERT ... SELECT` of 20 million into a keyed table; `DELETE` of half; `TRUNCATE` | 33; 26; 21 | 601 |

`tidemark load` (`3e01518e`) takes 0.67 to 0.82 µs of its own CPU for a Parquet row of six columns, and 1.5 to 2.1 for CSV, in [three runs](load-cost.md) on a busy machine. The target of 0.24 is **missed**.

## Measured only on earlier builds

[The journal](earlier-figures.md) has those runs: an hour's soak, other query engines, scans, drivers and memory.
They missed these targets:

- Point reads reached about a third of PostgreSQL's rate.
- Short scans scaled from 3 to 24 machines at 49 to 64% of linear, against an aim of 70%.
- Four hundred busy analysts, and some work far too large for `--memory`, each left views over 3 s behind.

## The cold tier

`scripts/cold-tier --seconds 300`, on an earlier build of 0.3.0: three nodes and SeaweedFS on loopback, with their folders in memory. Other work shared their six cores,
so times are rough. Amazon S3 has not been tried.

| measure | result |
|---|---|
| A history of 150 million readings | 337 objects, at 13.1 bytes a row |
| All nodes, with a tenth of that history and then all of it | 941.5 and 941.6 MB in regions; 3.7 and 4.1 GB of memory |
| Rebuilding an emptied node | 3.7 s for 505 MB of other tables and views, and nothing of the history's 2 GB |
| Scanning four columns of 15 million rows | 67 ms and 0.36 CPU s from segments, 81 and 0.38 from the cache, 184 and 0.63 from the store |
| One substation's 50 minutes, uncached, with 20 ms added to each request | p50 72 ms and p95 85 ms. It is several times that while rows are [misplaced](../docs/queries.md#rows-go-to-their-homes). |
| A backup after 1% more rows, with views unchanged | 22 MB, after 1,965 MB for the first |

`scripts/cold-tier --rate 3000000` runs the 150 views for 60 s, without the tier and with it in turn. On a quiet machine, with folders in memory:

| | without | with `cold_after = '10 seconds'` |
|---|---|---|
| Freshness p99, s | 0.34, 0.38, 0.39 | 0.40, 0.38 |
| CPU-seconds for a million rows | 3.92, 3.88, 3.77 | 4.21, 3.95 |
| Rows that were cold at the end | | 52%, 16% |

A time limit ended the sixth run. So few rows went cold that this does not show that the tier keeps up at that rate.

[Capacity](../docs/fleet.md#capacity) has what follows for 200 TB.

## The fleet

One run of 460 s, with default settings and `--memory 3GiB`. It had 600 nodes on 150 virtual machines of four cores, in three zones, and
twelve more machines for [the load](../docs/benchmark.md#on-many-machines). The build was `679a00b6`, which differs from 0.3.0 only in its version and in a few fixes to SQL and `load`.

```sh
tidemark bench --profile fleet --seconds 460 --seed 7 --preload 1h --preload-one-in 100 --failover quick
```

**The run was valid.** It saved 1.38 billion rows at 3,000,000 a second, all 150 views were right, and no dashboard was over 6.4 s stale.
So it kept the promise of 10 s, and **missed every target below.**

| freshness | p50 | p99 | worst | target |
|---|---|---|---|---|
| Healthy, the first 197 s | 0.46 s | **1.6 s** | 2.3 s | p99 0.5 s |
| The coordinator's machine loses power | | | 3.6 s | 2 s |
| 15 s later, its successor's zone is cut off too, for 25 s | | | 4.5 s | |
| The zone and the machine return | | | 1.8 s | |
| The coordinator's zone alone is cut off, for 25 s | | | **6.3 s** | 3 s |
| That zone returns | | | 3.4 s | |
| Eleven nodes restart, 10 s apart, two of them while they coordinate | 0.50 s | 2.9 s | 3.5 s | 2 s |

| while healthy | measured | target |
|---|---|---|
| An epoch | p50 191 ms, p99 467 ms | |
| A write | p50 60 ms, p99 121 ms | |
| Analysts' p95, with none of 1,499 queries failing | Lookups 0.12 s, districts 0.38 s, scans 0.88 s | |
| The nodes' cores | 88 | 35 |
| Creating the tables and the 150 views | 62 s | 10 s |

The largest node peaked at 893 MiB.

**These machines are shared, and that sets the tail.** Their network is a tunnel that uses their cores, and their speed varies by up to a factor of two.
Their hosts took 5% of their time away on average, and 48% from the worst. Freshness counts from when a write was due, so it includes a stalled client.
The worst healthy moment and the worst of the restarts were in the writes of one load machine that stalled. The other eleven saw a p99 of up to 1.8 s over five healthy seconds, and mostly 0.5 to 1.1 s.

**10,000,000 rows/s is not shown.** A run of 90 s on the same machines was not valid: that load machine lost half of its time, and its writes fell 59 s behind.
After the first 25 s the other eleven saw a p99 of 0.9 to 2.1 s, where the target is 0.5 s. [The journal](fleet-rounds.md) has the other runs.
