# One throttle for all work that can wait

## The problem

Three million rows of history, loaded beside the stream, took nodes to 4.5 GiB under a cap of 3, and left dashboards 41 s stale. Ten minutes
of backlog left live rows 5 to 10 s stale. There were two causes.

- An epoch's width was capped in compressed bytes. A live row mostly joins a group, but a scattered old one starts 13 to 19.
- A pin is one stretch of a log, so a live row waits for all that was logged before it, however narrow the epochs are.

Backfills were sized by the meta group, and backlogs and rescans by fixed limits. None knew of the others.

## Keeping live rows ahead

| option | verdict |
|---|---|
| A second log for late rows, or pins with holes | Not built. Cuts, flushes, backups, fills, `TRUNCATE` and `recover` all go by one position a region. And unpinned rows stay in memory, so a large load would still fill the tails and stop live writers. |
| Take the rows into a queue in view state | The views are then behind, and cannot be read at all. |
| Each region's leader holds late writes back | It cannot go below one write a region, and twelve writes were already too many. |
| A rate for late rows | Rows pile up during any stall. |
| **The coordinator admits a window of late rows** | Chosen. Nothing stored changes, and no promise is touched: a write that waits is not saved yet. |

**What is late.** We first meant to go by the producer's pace, or to queue fairly by rows. But a loader that parses its input pauses
like a live producer, and may send fewer rows than one while costing far more. Only the rows' times tell. A gateway takes the median of nine rows
of a batch, so the main path pays next to nothing, and a few stragglers in a live write do not count.

**A stream that is always late** would be held to short epochs, which are less efficient, for nobody's sake. So without live rows the limit is 2 s.

**The gateway reports where a write has landed.** Counting late rows at the readers would cost the main path a pass, and miss repeats and failures.

**No longest wait.** We had one of 60 s. Loaders that begin together reach it together, which is the burst that was to be prevented.

## One rule for sizes

Each kind of work has a quota in its own unit, and all that took part in an epoch are scaled by the same factor. So nothing has to say
which of them cost what. Large statements need only another kind.

The factor needs the cost of an epoch without such work. Fills used to leave one epoch in 16 out. A backlog cannot, so a *probe* now takes
the least of each. That also counts a slice's fixed cost as unavoidable, where it would otherwise shrink the slice for ever.

**A wrong guess.** We scaled every backlog. In a load of history some views fell behind, one write was already all that an epoch had room for,
and so their slices shrank to the least while their input went on. A backlog that still gets input now keeps its fixed limits, and late rows yield to it.

The throttle lives in the coordinator's memory. A new coordinator starts small, and halves the width for each attempt since the last commit,
so an epoch that kills its coordinator still shrinks. Time alone narrows the width to a sixteenth at most, and only time spent computing counts.
A slow disk would otherwise narrow epochs until they never caught up.

## Numbers

Optimized builds, three nodes of `--memory 3GiB` on 12 shared cores, at load averages of 140 to 220, with data in memory. Halvard's 150 views
take 30,000 live rows/s, and are 0.7 s stale at worst without any disturbance. Each is one run, so trust memory and CPU more than seconds.

| case | done after | CPU-s, with the live rows' 3 a second | other views: median, worst | fullest node |
|---|---|---|---|---|
| 300,000 rows of 30 days | 12 s | | 0.9 s, 2.2 s | 1,114 MiB |
| 3 million | 93 s | 397 | 1.4 s, 3.9 s | 1,583 MiB |
| Ten minutes of backlog, 18 million rows | 19 s | 85 | 0.9 s, 1.7 s | 1,274 MiB |
| A hundred minutes, stopped at 80 million rows and 16 GB of disk | | | Epochs of 0.5 s, at most 0.9 s | 1,593 MiB |
| All substations move over a million rows, stopped at 8 GB of disk | | | Epochs of 0.6 s, and 1.2 s for the update itself | 1,227 MiB |

The larger load misses the target of 2 s. One of its writes, 21,000 scattered rows, makes an epoch of 0.6 s by itself. Its longest epochs, 1.6 s, had up to 129,000 rows.
We did not trace why the quota rose so far. Deferred rows show their cost only later, which may be the reason.

## With other features

Nothing is logged or stored. After a kill, waiting writes ask the next coordinator. A write is checked against rights, `TRUNCATE` and `DROP`
after its wait, like one that was sent later. Old log entries replay with the pauses that fills had.
