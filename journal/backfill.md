# Filling a view without stalling the others

## The problem

A new cohort took all its history in its first epoch. Every other view waited for that scan, and its
memory followed the table. There was a wrong answer too. To let a new view join a cohort, the meta
group checked that none of the sources' rows had expired, since a refill would lose what they gave.
It checked when the `CREATE` was logged, and so missed the rows of the attempt that was open.

## Options

Only the last of each group was built.

**Where the fill runs.**

1. *Off the live path, at a pinned epoch, then catching up.* This was the first plan. It needs a
   second kind of attempt with its own staging, versions and failures, logs that are kept until it
   has caught up, and a proof that it ever does. RisingWave is reported to have shipped a backfill
   that never did.
2. *Inside ordinary epochs.* Changes commute, so the cohort takes live rows from its first epoch and
   history in any order beside them. There is nothing to catch up with, and a slice is committed,
   retried and replicated by the code that already does so for epochs.

**What says how far it is.**

1. *One time, or one `shard_by` value.* It is independent of where rows are stored. But segments
   overlap in time, and not every stream has either column.
2. *One fraction of every region's log.* It is a single number, but the coordinator does not know
   where in a log a table's rows are dense, and a thin slice of every region decodes a whole segment
   in each.
3. *One position a region, chosen by its reader,* which sees its segments' sizes. Going backwards
   makes one number enough: it starts at the last epoch's end, and is done at zero. The positions
   live in the meta state and not in epoch records, and each reader asks for its own. A region that
   no one can read just does not advance, where it used to fail the attempt.

Keyed tables and views have no positions. They are read in key order, with a cursor in each
partition's own state, and a change is passed on only if it lies before the cursor.

## The wrong answer

A fill now starts as an attempt begins. That aborts any other attempt, so the committed epochs are
exactly the history, and their oldest time is known. The hour of safety margin went away with it.

Two tests that wait to see a fill's progress passed for hours on a busy machine, and both failed on a
fast idle one. Our reading is that it saved all their rows before an epoch was due; a long interval
does the same anywhere. The new view then took the rows as live input, in 16 full epochs without pause
or progress, in place of about 90 slices. `CREATE` had waited for the saved rows' epoch only if the
table had retention. It now always does, which costs it at most one epoch when there is no backlog.

## Sizing slices

The meta group scales each slice by the time that the last one left to spare. Three things went
wrong, in this order.

- **Noise kept slices small.** The cost of a slice was taken as its epoch's time less a running mean
  of epochs without one. With epochs of 0.46 to 0.84 s on a busy machine, a fill of 46 million rows
  had read 2 million after 5 s, and 25 million after 10. Readers and owners now report the time that
  they spent on the cohort, and what three times that cannot explain counts as noise. The measure
  cannot replace the epoch's time, since it leaves out staging and the network.
- **A jump in the live load starved the fill.** In a model with epochs of 3 s, slices fell to the
  minimum and stayed there until the running mean had caught up. An epoch that is too slow for its
  slice to explain now brings forward an epoch without one, whose time is taken as it is.
- **Slices competed with a backlog.** Simulated clusters that were already saturated got slices on
  top. New rows now come first, three epochs in four.

| run | history | ingest | `CREATE` took | the 150 views' p99 freshness |
|---|---|---|---|---|
| first pacing, 4 GiB a node, load average 60 | 46 million rows | 1 million rows/s | 17.5 s | 1.70 s over the run |
| final pacing, 16 GiB a node, load average 40 | 118 million rows | 3 million rows/s | 11.6 s | 1.36 s during the fill, 1.76 s before |

Each is one run, in wall time on a shared 32-core machine with data in memory, and they differ in
more than the pacing. We expected a fill to make views staler. It made them fresher, because epochs
run back to back while it lasts, where they otherwise wait for their interval. A run with 300
million rows was stopped while loading, when its logs and segments passed the 15 GB that we had.

## One mechanism

A cohort that is filled out of sight, and takes views over in one catalog version, also gives
`CREATE OR REPLACE`, `RESUME`, merging, and the rebuild after a loss of data. `TRUNCATE` is a fill
that is given no history of its stream, and that raises the stream's first position when it takes
over. We first meant to give the table a new id, as a drop does. But a gateway that had not heard
would confirm writes to the old one, after others had been confirmed to the new.

A cohort that takes a view over must have all that view's readers. Otherwise a reader's source
could change its partitioning, and an error raised in one partition be retracted in another.

Views that are created one by one over a large table each get a cohort, and are merged later.
Joining at each `CREATE` would make the 150th wait for 150 views. Over 10.5 million readings,
creating Halvard's 150 views took 51 s and left 136 cohorts with 253 MB of state. Eight seconds later
they were one cohort with 124 MB, and no epoch in between took more than 0.58 s.

## Isolation

A view was to be suspended after three slow epochs in a row. The first test of it ran for eight
minutes without that happening: the client's flushes put empty, quick epochs between the slow ones.
Slow epochs now count until a minute has passed without one.

A bug in an operator suspends its views only after eight failed attempts. Suspension frees their
state, and with it what expired rows gave them, which is too much to pay for a passing fault.

## Retention on views

Rewriting the query with a `now()` filter would hide rows but free nothing below the filter.
Deleting old groups alone lets a late row start one again from nothing, with a wrong value that can
raise an error. So expired groups are frozen first, and the sweep can take its time. The time column
is traced down through maps, buckets and rollups, since the aggregate below a join is the larger part.

## What it costs

- Corrections to a stream wait while it is being read for a fill. A deleted row that the cohort has
  not been given would be a retraction of nothing.
- A slice that ends inside a segment decodes all of it.
- Until the merge, separate cohorts each do their own work on the live rows.

## Fewer columns, and wider slices

A fill now decodes only the columns that its cohort reads, and [the throttle](throttle.md) sizes its slices. Those were then bounded by decoded bytes,
at half a million rows a node. A slice that has grown past 250,000 rows may now be four times as large.

| one aggregate over a join, 30 million rows | rows/s: alone, beside live rows | CPU-s: the same |
|---|---|---|
| Before | 6.9M, 6.5M | 16, 19 |
| With fewer columns | 7.1M, 5.9M | 12, 17 |
| And wider slices | 13.4M, 12.6M | 7, 8 |

Each is one run of an optimized build, on 12 cores of a very busy machine. Corrections [no longer wait](paused-fills.md).
