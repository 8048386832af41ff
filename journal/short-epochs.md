# Getting an epoch under 100 ms

## The problem

With [deferral](deferral.md), `dense` had a p99 freshness of 656 ms over 150 s. A dashboard lacks a period, an epoch and a write, and an epoch took 177 ms:
15 to read, 94 to compute, 12 between owners, and about 50 to stage. Two things stood out, in a profile that was otherwise flat.

1. Of an epoch's 419,000 entries, 241,000 were two tops of latest rows and one count by substation. Other views follow their every change, so they could not be deferred.
2. Nearly all of the 14 MB were known after two stages of seven, but went to the disks only after the last.

## The latest rows

| option | why, or why not |
|---|---|
| Write an arrangement whole when most of it changes, so that replicas never merge it | It saves the merges, but by arithmetic adds 3.7 MB to each epoch, and bytes are what staging waits for. Not built. |
| Typed leaders in memory, with no letters between the shortlist and the top | By the profile 2% of all CPU more than the choice, for tops of one row and fixed widths only. Not built. |
| The whole chain in memory, with the aggregates after the tops | Another 73,000 entries. But a read at any replica would have to run several tasks over the waiting rows. Not built. |
| **A mirror: the owner holds the arrangement whole, and its stored form is deferred** | Built. |

The queue of deferred rows was already a log of the input, and a drain already a checkpoint of one stripe. So this is
[checkpoints with replay](replay.md), without the second path for failover, history and reads that had stopped us there. A reader adds the waiting rows
to the stored form, as for any deferred view. A new owner makes its mirror by that very read.

Letters already had audiences. A mirrored target is simply in two: its stored form is *owed*, and its mirror is among the *others*. The mirror stands in
for the committed state, so thresholds, lookups and imports needed no change.

| `profile ms=150 readers=6`, the mean of epochs 100 to 149 | entries | KiB staged |
|---|---|---|
| Before | 419,000 | 14,370 |
| With mirrors | 190,000 | 9,220 |

About 4,800 KiB of each is the queue.

**Corrections.** A mend replaces a group's extremes in a way that no row repeats. Our first answer (`c9cedbe`) was to drain the whole queue and do without mirrors for five
minutes, so one correction a minute would have ended them for good. But a mended group's stripe is held, and has no waiting rows. Its entry is now copied from the mirror.

## Logging ahead

An attempt's changes were one outline and its runs. They are now any number of such parts, and a later run replaces an earlier one. So the owner need not know
that an arrangement is finished: it sends what it has after each stage, and corrects that at the end. Each arrangement goes ahead at most once, which
bounds the waste at a factor of two. Replicas still make the version at the last entry, so commit, abort and history are as they were.

Pipelining whole epochs would also hide the commit and the next read. It would need an attempt to build on one that may yet abort, and was not built.

## What each gains

A build of `3ab447c` was given a switch for each. These are runs of `dense` for 25 s on an otherwise quiet machine, in two rounds half an hour apart.

| | epoch p50, ms | owners' wait for their logs, ms | freshness p50, ms | p99 | CPU-seconds for a million rows |
|---|---|---|---|---|---|
| Both changes | 127, 84; 108 | 9, 7; 9 | 236, 166; 203 | 967, 325; 365 | 4.33, 4.07; 4.34 |
| Without mirrors | 115; 124 | 9; 9 | 221; 243 | 442; 448 | 4.23; 4.32 |
| Without logging ahead | 187; 116 | 32; 21 | 341; 211 | 587; 363 | 3.96; 3.98 |
| A first-stage thread for 16,000 rows, not 10,000 | 88 | 7 | 174 | 480 | 3.91 |

**The machine's own drift is as large as the gains.** The first run after a pause is always the slowest, probably since the host has taken back free pages. The waits are
differences of medians, over all epochs, the empty ones of the set-up too. So what this shows is modest:

- Logging ahead takes 12 to 25 ms off an epoch. CPU is 3 to 9% higher with it, as there are more epochs and more syncs. In the second round the p99 did not move.
- Mirrors take about 15% off an epoch in the second round, and 18% off the p99. The CPU that they save goes to more epochs.
- More threads for the first stage gain nothing here. They were asked for by [the fleet](fleet.md), whose owners have one partition each, and were not measured alone there.

Together with all other work of the day, the p99 went from 656 ms over 150 s to 359 and 464 ms over 300 s.

## The first stage's costs

These are shares of all nodes' CPU, in one profile of `dense` before and one after. **The second was taken while the disk was full and epochs were long,** which lowers
whatever follows the number of epochs. So they show where the cost was, more than the gain.

| change | before, % | after |
|---|---|---|
| Comparing accumulators' empty filters without `memcmp`, which is slow at an empty vector's address | 1.0 | 0.1 |
| A table of partial results has only the parts that it sends; and a total is not sent among its time buckets, as a row of 40 accumulators | 8.2 | 4.6 |
| A stripe's chunks are fetched by key. A scan ranked 120 layers for each chunk. | about 2 | 0.3 |
| Stretches of one value are numbered at once, and the cache has one comparison | 3.6 | 2.5 |
| `CASE` over two numbers has its own kernel | 3.5 | 3.1 |

## Why the CPU did not halve

A shorter epoch is spent on more epochs. A profile after the mirrors, of a run that took 3,600 ns a row, has about:

| | ns a row | floor | what it would take |
|---|---|---|---|
| Each row through the small aggregates, the rollups' facts, the tops and the filter, and the readers | 600 | 100 | One loop over a row for all accumulators, which means compiling it |
| Each row again, in the queue and the drain | 350 | 0 | Facts that are held in memory, as the mirrors are |
| Each busy key, ten times a second: facts into rollups, tops, and the views after them | 700 | 100 | No letters between tasks of one partition, and typed state |
| Late rows, which are 0.5% of all and each a new group of every view | 300 | 50 | Blind additions to stored groups |
| Three replicas of view state | 400 | 60 | |
| Writes, the log and segments | 800 | 200 | |
| Reads | 350 | | |

The split is rough, and the floors are estimates. No line is a quarter of the whole, so halving it means rebuilding most of them.

**Weighed, and not built: slower epochs while nobody reads.** The [comparison with ClickHouse](../docs/clickhouse.md) has no readers, so that would improve its ratio at once.
But the ratio would then be of another pace than the freshness beside it. The manual gives it at both paces instead.

## Wrong guesses

- **The gains would add up.** An epoch's length feeds on itself: a shorter one has fewer rows, and is shorter again. We had added up 130 ms, and got 78 to 108.
- **Starting threads for each stage would matter.** It is 0.7% of the CPU. What their cold heaps cost was not measured.
- **Halving the entries would lower the CPU for a row.** It is 4.2 to 4.5, where it was 4.3. Under a pace that follows the load, every saving is spent on freshness until epochs reach the floor of 100 ms.
- **A high priority would stand in for a quiet machine.** Beside compilers, one binary's epochs took from 91 to 194 ms, although it got all the time that it asked for.

## Planted bugs

Nine were planted in the mirrors, one at a time, and the tests of views catch each: a mend that is not copied; a stored top, or a stored aggregate, that takes the wrong letters; a drain
that reaches the mirror too; a mirror made without the waiting rows, not updated, not written when its queue ends, or missing in that epoch; and a queue that outlives its target's last follower.
