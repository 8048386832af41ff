# Windows and percentiles at the cost of the rows that change

## The problem

A window partition that changed was computed whole, before and after, in one step. So one appended row under a
running sum cost the meter's whole year. A partition of 3 million rows stalled an unrelated view for 2.7 to 7.2 s,
and was then suspended for memory.

## Options

Only the chosen ones were built, so the others have no figures.

**What is stored beside the rows.** The store scans only forwards, and format 1 has nothing but the rows.

| option | why, or why not |
|---|---|
| Each row's results | No old result is computed again. But the state doubles, and format 1 needs a migration that itself goes in slices. |
| A summary of each block's own rows | A change in the middle writes one entry. But an append merges all earlier summaries: 47,000 for 3 million rows. |
| **What each block of 64 rows is carried from all earlier ones** | An append reads one or two blocks. A change in the middle rewrites later entries, but then those rows' results change too. |

A block is listed under its upper bound, so a forward seek finds it, and it names its lower bound, which is the key of the block before.
A partition with no list is one block. So format 1 needs no migration, and a small partition stores nothing new.

**How far a frame reaches.** Working that out from the bounds needs the arithmetic of every key type, a second time. Instead
a margin of blocks is read, the frames are found, and the margin doubles until none touches its edge. That relies on frames'
ends rising with their rows, which a `RANGE` of months breaks, so such a window is still computed whole.

**Slices.** Once partitions may be divided, a backlog in arbitrary order touches every block with every slice, and under `rank`
every slice changes all later rows. Two things make it one pass. The queue is sorted as the window is. And a block's results are by
definition those of its *stored* carry, right or not, so correcting the carries is a separate job that can pause anywhere, and waits for the last slice.

**Percentiles.**

| option | why, or why not |
|---|---|
| Counts for blocks of sorted values | A change scans all the counts. |
| A cursor in two sorted copies | Every value is written twice more. |
| **Two heaps: values below the pivot descending, the others ascending** | One more entry for each value, and a changed row moves at most one. |

## What went wrong

- The first version stored accumulators' states with the rows' codec, which takes binary for text and so cannot hold every byte. Sums of floats came back NULL.
  The test that cuts partitions into blocks of one to five rows found it at once.
- With all that, the partition of 3 million rows was right but still stalled the other view for 5.4 s, and a median of as many for 4.1 s; under more load, 11 and 13 s.
  The window was not the cause. An epoch's width is in compressed bytes, and a task may always take time in proportion to its input. Both suppose that rows are
  spread over the partitions, and here one thread got 2.5 million. A reader now also counts what it sends to each partition, and the rest waits in its spool's queue, which is spread.

## What it gains

200 meters with 8,760 readings each, on three nodes of release builds at `--memory 8GiB`. One row is appended for each meter, flushed, and the view read.
The median and the worst of ten such rounds, in one run each at a load of about 25. Every view equalled its query afterwards.

| view | before, ms | after, ms | after, with four times the rows |
|---|---|---|---|
| `kw - lag(kw)` | 92, 185 | 37, 82 | 25, 29 |
| A running `sum(kw)` | 1,255, 1,534 | 95, 148 | 33, 44 |
| A median | 100, 112 | 30, 87 | 87, 188 |

The figures after no longer follow the rows. Their spread is that of the merges after the load, and of the machine.

The limit for one partition was first twice its share of the spool's whole limit. Each of twelve reading threads could send that much, and the median still stalled for 7.0 s
at a load of 119, in one epoch of 2.3 CPU-seconds. It is now on what goes beyond twice the mean. On a debug build at loads of 120 to 140, the median then stalled for 1.3 s,
and the partition for 4.9 and 3.6 s. In the second run only the first burst's epochs took over 0.7 s, the longest 2.5 s. At a load of 37 it was 2.7 s. A release build was not measured.

## The price

- A partition whose every row changes in every epoch, such as a share of a moving total, used to be computed whole while all views waited. Past what
  one epoch allows it now delays only itself, and stays behind until its input pauses.
- Frames that run to the partition's end, `string_agg`, `mode` and regressions are still computed whole. The first would need carries from the other side.
- The first change to a large partition of format 1 costs what each used to.
