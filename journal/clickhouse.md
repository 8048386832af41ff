# A fair rival

## The problem

The aim is three replicas at half the CPU that ClickHouse needs for one. We write both sides of that
comparison, and an untuned rival would make any ratio possible. An earlier trial with 150 simpler views
had found 3.1 to 4.2 CPU-seconds for a million rows with a view for each query, and 1.8 with a cascade.
So the task was to make ClickHouse as cheap as we could, and to prove that it still gave right answers.

Unless marked, figures are CPU-seconds for a million rows, from single runs of 8 to 44 inserts of 3
million rows, on a 32-core machine that other builds kept busy. The same setting varied by 10 to 30%,
so only large differences mean anything.

## What counts as maintaining a view

ClickHouse could store one fine table and compute every view when it is read. With no readers that is
nearly free, and it is not what the workload asks for. We drew the line where Tidemark's is: stored rows
have the view's own keys, and views with the same keys may share them. That leaves 131 views.

Its joins happen on insert, so a substation that changes district leaves its past behind. We could have
dropped the joined views, a third of all, or joined on read. We froze the keyed tables on both sides
instead. This favours ClickHouse, because Tidemark still keeps the state that a change would need.

For its answers we reused the benchmark's model rather than let ClickHouse check itself. The generator
is a pure function of the seed and the start time, so `--export` gives it the very same rows.

## Tuning it

The first cascade that was right cost 1.20: 0.45 for the table of readings and 0.77 for the views, each
measured alone.

| change | measured | kept |
|---|---|---|
| Huge pages in its allocator | Views: system time from 0.21 to 0.10 | yes |
| Aggregates not compiled | Views: 1.01 against 0.68 | no |
| One thread | Views: 0.87, and too slow to keep up | no |
| No adaptive or two-level aggregation | Views: 0.68 against 0.77 | yes |
| Vertical merges of readings | Readings: 0.32 against 0.44 | yes |
| Floats by ALP, LZ4, or uncompressed | Readings: 0.44, 0.47 and 0.32, at 13, 20 and 38 bytes a row | ALP. Nobody would keep 90 days uncompressed. |
| Ordered by substation alone | Readings: 0.36 against 0.44 | no: the table is declared as ordered by time too |
| No merges at all | Readings: 0.22 | no: it would stop at its limit of parts |
| Merging at least 10, 20 or any number of parts | All: 0.89, 0.94 and 1.05 | 10 |
| A table for each grain of districts | Views: 0.60 against 0.69 | yes |
| Views' parts uncompressed | Views: 0.61 against 0.69 | yes |
| `max(ts)` alone in place of the latest value, as a bound | Views: 0.60 against 0.69 | The time and value stay packed in one 128-bit integer. |

We expected the cascade's shape to matter most. It hardly did:

| first aggregates | views |
|---|---|
| All measures by (minute, substation, phase); feeders and bands apart | 0.69 |
| All by (minute, substation, feeder, phase); bands apart | 0.72 |
| All by (minute, substation); feeders, phases and bands apart | 0.69 |
| All by (minute, substation, feeder); phases and bands apart. Chosen. | 0.66 |

On a quiet machine the result costs 0.96 to 1.08. That is about half of what the aim was set against,
so a ratio of 0.5 now means 0.5 CPU-seconds for all three replicas, not 0.9.

## The result

| Tidemark at | runs of | Tidemark | ClickHouse | ratio |
|---|---|---|---|---|
| `1379ab1` | 45 s | 1.87, 1.77, 1.55 | 1.01, 0.98, 0.96 | 1.81 |
| `9b86f2a` | 30 s | 1.45, 1.81, 1.57 | 0.98, 1.08, 0.96 | 1.61 |
| `34fd7ca` | 30 s | 1.82, 1.84, 1.87 | 1.12, 1.17, 0.94 | 1.64 |

All are from quiet machines. The last has [more threads to an epoch](freshness.md), and smaller files. The aim is missed by a factor of three. Our
write path alone, with no views, was measured at 0.5 to 0.6, which is the whole allowance. Much of the
rest belongs to the epoch and not the row: doubling `dense` to 6 million rows/s took its cost from 1.79 to
1.17. We did not run the comparison at that rate.

## Stored size

Bytes a row, for 6 million sorted rows:

| column | LZ4 | ZSTD | best |
|---|---|---|---|
| `ts` | 4.74 | 2.13 after Delta | 2.05, by Delta, T64 and ZSTD |
| `voltage` | 3.21 | 2.17 | 1.14, by ALP |
| `current_a` | 4.25 | 3.18 | 1.89, by ALP |
| `power_kw` | 4.67 | 3.63 | 2.21, by ALP |
| `frequency_hz` | 3.31 | 1.74 | 1.25, by ALP and ZSTD |

The whole row is 8.9. The experimental Wallaby codec saved another 0.7 on the first three floats, and is
not used.

## The second workload

A benchmark that everyone profiles gets tuned to, without anyone meaning to. So a second one was written
apart from the speed work, and not used in it: a web access log, with text keys and filters that share
almost nothing. It is a Python client, so that one version of it can drive any build. DuckDB runs the
same SQL over the same rows, which needs no second model. It takes freshness from each producer's count
of rows, since one producer's writes become visible in order, so it need not trust the reported pins.

The speed work carried over to it: 0.67 of the CPU, and 0.57 with a single view, against 0.60 on the
benchmark. On a shared machine, `49ccb4c` took 4.80 and 4.69 CPU-seconds for a million rows and `9b86f2a` 3.15 and 3.25,
or 3.95 and 2.25 with one view, all at a p99 freshness of 1.0 to 1.1 s. On the quiet machines some writes stall for seconds,
which was [the client falling behind](log-files.md#stalls). [The current figures](earlier-figures.md#the-second-workload) are from those.

## A mistake

To save time, two checkouts once shared a target folder. Cargo took the second for already built, and we
were about to measure the baseline twice. Only a flag that the old binary lacked gave it away.

## How ClickHouse's side is tuned

[The cascade](../scripts/measure/cascade.py) passes over the rows four times: three aggregates into
`Null` tables, and one filter for rare rows. These feed about 40 `AggregatingMergeTree` tables, coarse
from fine, and views with the same keys share one. Keys are narrowed, aggregates are compiled, merges
take ten parts or more, views' parts are not compressed, and the allocator uses huge pages.

The table of readings is ordered by substation and time. In the timed run it has codecs that are cheap
to write. For stored size, the first run's rows are then copied, sorted and untimed, into a table with
the smallest codecs that we found among those that are not experimental. ClickHouse thus gets its best
on each measure, from two different tables, where Tidemark's two figures are from one.
