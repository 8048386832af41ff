# Heads: each key's newest entries, found by a hash

## The problem

Real meters each report now and then, so nearly every row has another key. Under eight ordinary views a row then makes eight look-ups and six entries,
and each look-up asks every layer's filter and searches a block. Ten million meters cost 10 to 25 µs a row, where ClickHouse takes 2.7 to 3.7.

All figures are from `profile meters=N without=more,delta readers=3`, on one thread of a machine at a load of 50 to 200. A wave of all meters takes ten epochs. Figures in one
row ran side by side, once. They are nanoseconds for a row. [Each operator's cost](../crates/dataflow/src/runtime/costs.rs) is always counted now, and gives this account, for four million meters:

| step | without heads | with heads | look-ups | entries |
|---|---|---|---|---|
| Hours, days and months of each meter | 1,280 | 945 | 3 | 3 |
| The latest row | 750 | 450 | 1 | 1 |
| The bill's join | 600 | 470 | 2 | 1 |
| Two rollups' probes | 750 | 400 | 2 | 0 |
| The facts of one rollup, whose keys are always new | 285 | 290 | 1 | 1 |
| Combining, sorting, sending and the rest | 1,190 | 1,260 | | |
| **Readers and owners** | **4,855** | **3,815** | 9 | 6 |
| One replica's store | 1,610 | 1,655 | | |

## Options

| option | why, or why not |
|---|---|
| One typed record for each key, as the only stored form of its open buckets | It makes one look-up and three entries in place of nine and six. But every read, subscription, backup, split and seal would have to merge the records into the sorted state, and a scan of one view would read all views' bytes. Not built. |
| The same record, logged as its input rows and saved at checkpoints | Any replica must answer at any epoch, so each would replay the rows, or a read would. That is deferral, which pays only where keys repeat within seconds. Not built. |
| **The record as a cache over the stored state, which follows the staged runs** | Built. It has no log of its own and nothing to undo. It saves look-ups, and no entries. |
| A table for each arrangement | Simpler, but it has each key and its index six times: about 210 bytes a key against 132. |
| Knowing that an entry is its key's last, so that a new bucket needs no look-up | It would save 2.25 look-ups in vain, about 350 ns. A new owner learns that only by a seek in every layer for each key, just after a failover. Not built. |

| under | what happens |
|---|---|
| An attempt that is finished and not committed | Its runs are not taken in, and the heads stay. |
| An attempt that is cut short, a kill, a new owner, `recover`, the end of a split | They are gone, and come back key by key. Until then a row costs what it did without them. |
| A correction, a backfill, expiry, a restore | Their edits are in the runs like any other. |
| A dropped view | Its column goes. |
| Sealing | It lies below them, and shows the same entries. Whatever removes a sealed entry for good must do so by a run or a drop. |

## What they gain

| readers and owners, and then the store | without | with | heads, MiB |
|---|---|---|---|
| Two million meters | 4,300 + 1,565 | 3,630 + 1,515 | 264 |
| Four million | 4,855 + 1,610 | 3,815 + 1,655 | 528 |
| One million, with text keys | 5,150 + 1,200 | 4,140 + 1,230 | 135 |
| One million, with 256 MiB for all state | 4,715 + 1,705 | 3,960 + 1,960 | 127 |
| Halvard's views at half the rate, on six partitions | 1,780 + 180 | 1,710 + 175 | 5 |

The second and third workloads get no heads. Their arrangements are small, or their keys are new.

**With 64 MiB they first cost 20%:** 6,170 against 5,110. A quarter of the keys had room, and each of the others was sought three times and tried to enter twice.
A full directory now takes no more keys, and a column that answers under half of what is found is dropped for an hour. That mend has not been measured. Before it, a second run lost 8% at 64 MiB (5,994 against 5,556), and 128 MiB came out even (5,537 against 5,512).

## Smaller changes

| change | before | after |
|---|---|---|
| A rollup looks a large or changing dimension up, and does not remember it in vain. A probe at four million meters, without heads | 780 | 375 |
| Keys that tie in their first varying bits are sorted as numbers again. A top 100 by a sum, as a multiple of its aggregate's merge | 2.9 | 2.5 |
| A dictionary makes room for a batch of new values at once | Not measured alone, and too small to see | |

Those two pairs did not run side by side.

## Wrong guesses

- **Look-ups would be most of a row.** With all state in memory they were 28% at one million meters, and heads take about a third of that back. The rest is flat: no function has over 6%.
- **A hash would cost 25 ns a key.** It does, but a row needs ten: one to read each entry, and one to take it in an epoch later.
- **The first run showed almost nothing** for hours and days. A column starts only once half of a look-up is found, and that run's second wave began a new day.

## What is left

A row costs 5.4 µs with one replica's store, before its write. So this does not reach ClickHouse, and no cache will. What remains is the six entries, at about 400 ns each from the operator to the last merge.

1. **Fewer entries.** Hours, days and months of one key could be one entry with three parts, and the bill's join could read the rollup's facts.
2. **A top of each day runs in one partition.** `TopN` sends every changed group to the owner of its day, which takes 0.9 µs for each. That is the longest step of such an epoch. Each partition should give its own first rows,
   as it does without groups. A split must then refresh every group's page, which the present note cannot do.
3. **Joins of two streams** spend 1.5 to 2 µs on each seek by a prefix. The third workload is mostly that, and has not changed.
4. **A dimension is still stored once for each join** that does not share it.
5. Heads could outlive an attempt that is cut short, if each knew its version.

Heads have not been compared with a store that caches its pages, nor run at ten million meters. Both come before any of the above.
