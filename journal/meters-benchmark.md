# A benchmark with many keys

## The problem

Halvard's workload has 48,000 keys that all report in every second. Their state fits in the processor's caches, and an epoch combines
dozens of rows for each. A utility has millions of keys, and an epoch brings one row for a few of them. Scripts outside the project showed what that hid: 0.4.0 took
3.3 µs a row on three nodes in `dense`, and 9 to 25 µs on one node for scattered meters. Those scripts had no dashboards and no freshness, checked with DuckDB in memory, and ran on one machine.

A run at 30 million rows a second had also failed without saying whose fault that was. One load machine had the oldest missing write in 83 of 109 epochs,
and the busiest producer needed 775,000 rows a second through one connection.

## The workload

| question | options | choice |
|---|---|---|
| Who sends a meter's rows? | Any write, as in the scripts. Or one producer. | One producer, as real collectors do. A share then has its meters whole, and the checker needs no exchange of rows. Ids are still scattered, so every write reaches every partition. |
| How are meters ordered? | A stride by the golden ratio, as in the scripts. A table. A computed permutation. | A permutation, new for each wave. A stride spreads keys more evenly than chance does, and a table of 100 million meters takes 400 MB in each share. |
| How can meters that each report once a wave be skewed? | Several rows of one time. Busy meters with times of their own. | Busy meters. Equal times would leave `lag` and `DISTINCT ON` open. |
| What then becomes of `GROUP BY ts`? | Keep it, and get a group for each busy row. Or group by `date_bin`. | `date_bin`, in `grid_quarter` and `feeder_quarter`. That is the only change to the scripts' twelve views. |
| How are rows late? | At random. Or by fixed places in a wave. | By place, so that a write's size is known without making it. The totals of every dashboard are checked from those sizes. |
| When may a correction be sent? | Long after its row was due, as in Halvard's. Or once that write is saved. | Once it is saved. Under overload the first would call a right answer wrong. |
| Are energies multiples of 1/1024? | That would make every sum exact, and leave no ties open. | No. It would be kind to compression and to exact sums. The order of top consumers with equal watt-hours is left open instead. |

Prices never change. One change would rewrite the bills of up to a fifth of all meters, which tests the backlog and not the steady cost.

## The checker

Reading `meter_delta` whole would move a row for each reading. Checking only a sample and plain totals would pass a value that went to the wrong meter.
So the cluster works out, in SQL, the sum of the cubes of a weighted sum of each row's columns, modulo a prime. The model makes every row of those views anyway, meter by meter, and keeps only that sum.
The sample of 300 meters remains, since it names wrong rows and holds floats to 1e-14, where the checksum rounds them to a watt-hour.

The checksum is worked out by the system under test. To agree by accident, a fault in queries would have to cancel one in views. The model and the checksum's SQL are both tested against PostgreSQL.

## Whose fault a late write is

A write waits first for its connection, which is the cluster's doing, and then for its own process. Those two are reported apart.
That alone misses a machine that is stopped while all its writes are under way, for the stall then looks like slow acknowledgements. So each share also times a 20 ms timer.
A stall is printed, but does not make a run invalid: it can only make the cluster look worse.

A producer with too many rows for one connection could split each write, or write more often on several. It does the second, which needs no new kind of write in the ledger or the checker.
All its connections use its name, with interleaved numbers, so its rows still go to one region. At 100,000 rows a second for a connection, `dense` and `fleet` are as they were.

## First figures

These are of 0.4.0, in single runs on six cores of a machine that was overloaded by builds, with `epoch_history` at 5 s. All were valid, with every view checked.

| run | nodes | rows/s | seconds | freshness p50 | p99 | the worst view's p99 | µs a row | the benchmark's own |
|---|---|---|---|---|---|---|---|---|
| `meters`, a million | 1 | 100,000 | 30 | 0.23 s | 0.68 s | 0.71 s | 22 | 0.8 |
| `meters`, 200,000 | 3 | 50,000 | 25 | 0.16 s | 1.36 s | 1.39 s | 50 | 1.9 |
| `dense`, 480,000 substations, with corrections | 3 | 50,000 | 12 | 2.3 s | 6.4 s | 6.5 s | 48 | 3.0 |

Checking the first run's 7 million view rows took 4.5 s. A run over Flight, in which the coordinator was killed, was right too.
Without a cluster, 30 million rows of 100 million meters took 0.13 µs each to make and encode, and 0.93 µs to model, in 530 MB. That was a development build.

**The stalest reads often lack only a correction.** In the second run the worst freshness was 1.48 s and the statements' p99 1.54 s, with epochs of 0.07 s. A correction scans before it is saved, and counts from when it was due.
The report's first table says how often that is the cause. `--no-changes` shows the readings alone.

## Not done

- No cluster has been sent over a million meters by it, or by more than two shares.
- A read of one busy meter, a new or removed meter, a repeated reading and a retention are not in the workload.
- The first share holds a tally for each feeder and quarter of an hour. That is 200,000 for each wave of 100 million meters.
