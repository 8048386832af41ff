# Scans of history that read less and use the stored order

## The problem

Analysts' queries of months of readings took 3.4 to 4.2 times the better of ClickHouse and DuckDB. Six of the 24 read the whole history for a few rows, and every operator ignored that segments are sorted. The aim is 0.5, and **it is not met**.

## What was built

| change | why this way |
|---|---|
| Our own decoder of integer pages, and one read for neighbouring pages | A page of a sorted key is a few bytes, and each read was rounded out to 4 KiB. A dictionary that counts upwards need not be read. |
| Bounds of doubles, from format 6 | They are stored as integers that order alike, so no stored type changes. |
| *Steps*: an expression of one column is computed at each value where it may change | One rule serves `OR`, `NOT IN`, casts, fields and zones, for pruning, for dropping a condition and for keys. Inverting each function would repeat its meaning, and local dates are not even monotone. |
| The first phase of an aggregate in the scan, also below inner joins | It works on Arrow's arrays and not on stored integers. So the tail, deletions, expiry and cold objects need no second path. An exact sum needs each double anyway. |
| A bar for top-N in the scan | The filter moves into the scan with it, since only rows that pass may raise the bar. |
| A sort of runs, and windows by whole partitions | Both fall back to DataFusion's operators in mid-stream, so large partitions take no more memory than before. |
| Percentiles for each key send their rows, and do not count them | Such groups have few equal values. |
| `ROLLUP` from its finest set; totals of a few rows of a view without the optimizer | |

All rewriting happens where a plan runs, so fragments are unchanged. The test `queries/scans.rs` compares generated queries with a keyed table of the same rows.

## Figures

CPU milliseconds for 115 million rows, on three nodes and six cores, in the `quick` profile. Each is the best of a few runs in one pass. The machine's load was 60 to 190 and its speed varied about twofold, so **only large ratios mean anything**. Elapsed times suffer more, as a scan's threads yield to other programs. Every answer agreed with a peer's.

| query | 0.4.0 | first build | second build | best peer | what acts on it |
|---|---|---|---|---|---|
| extent | 637 | 12 | 13 | 2 | counts and bounds |
| overvoltage | 1,145 | 29 | 32 | 38 | bounds of doubles |
| one_day_by_date | 1,785 | 64 | 153 | 47 | steps |
| largest_readings | 2,986 | 206 | 280 | 40 | top-N |
| newest_rows | 1,906 | 65 | 224 | 18 | top-N |
| year_on_year | 1,555 | 400 | 557 | 284 | steps, runs |
| top_consumers | 2,484 | 666 | 1,068 | 1,004 | runs |
| daily_load | 2,497 | 907 | 1,565 | 1,244 | runs |
| district_year | 7,308 | 1,344 | 2,227 | 4,522 | runs below a join |
| local_hour_profile | 3,887 | 808 | 1,311 | 1,430 | runs below a join |
| latest_per_meter | 1,581 | 362 | 549 | 313 | runs |
| gaps | 2,706 | 3,467 | 1,070 | 389 | sort and window, in the second build |
| rolling_peak | 4,124 | 3,563 | 1,067 | 462 | the same |
| meter_p99 | 6,307 | 5,512 | 2,855 | 553 | percentiles, in the second build |
| feeder_peaks | 9,106 | 8,963 | 11,869 | 1,517 | nothing |
| **all 24 over the best peer's, CPU** | 5.9 | 1.8 | 2.2 | | |
| **the same, elapsed** | 6.3 | 2.2 | 4.0 | | |

In those passes the peers had run at another time. `scripts/history-queries --meters 3000 --memory 4GiB` then ran all three one after another: the second build took **2.24** times the best peer's time, and 1.87 times its CPU.

On queries that nothing was tuned to, the second build took 0.1 times 0.4.0's CPU for a `ROLLUP` and for weekends in Oslo, 0.4 for a filtered top-N, and 0.5 for a sum of 24 rows of a keyed table.
It took 1.2 times for groups of one row each, and 1.4 and 1.6 times for two plain sums, which is the fault below.

## Wrong guesses

- **That `collect` and `extend` would be quicker than `for` in the decoder.** In a function that is also compiled for AVX2, the iterator's loop cannot inline the closure, and calls it for each value. That is why the second build's scans are slower than the first's. It is mended: alone, 10-bit deltas went from 2.9 to 1.6 ns a value. **The mended build has not run the suite.** A loop over a local array was a fifth quicker still, and is not in.
- **That an aggregate would reach 3 ns a row.** The first build took 6 on this loaded machine, where ClickHouse took 10. A quarter of that is decoding deltas, and a tenth the exact sum.

## What stands in the way

| gap | next step |
|---|---|
| `feeder_peaks` makes 1.7 million groups in every thread | Look the feeder up for each run, and index a run's groups by their times. |
| Windows and percentiles spend most on their shuffle, in copies and page faults | Send runs, and reuse the memory. Rows that are at home need none. |
| A top-N reads its first segment whole in every thread | Begin with a bar from the zones' bounds, and decode other columns only for survivors. |
| A stage costs about 10 ms of CPU however little it reads, and a lookup 4 | Keep plans with their statements, cache footers, and start fewer threads. |
| Sums are not stored for segments; a filter's columns are not decoded first | Both need the zone's reader to take a selection. |

A field of a time is now computed before a join that might have dropped its row. So `extract` of an infinite time can fail a query where it did not.
