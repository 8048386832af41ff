# What a small load costs

## The problem

`tidemark bench --profile small` is 50,000 rows/s into 150 views, and took 3.7 cores at nine epochs a second. The aim is 1.2. `--profile fleet --scale 0.04` took
5.2 cores at only two epochs a second, and its aim is 3. **Both are still missed, by far.** This page gains about 5% for nodes of 2 to 8 GiB, and nothing for larger ones.

All figures are from 7 cores of a 32-core machine at a load average of 35 to 220. One binary took 48 CPU-seconds for a million rows in one run and 74 in another, since a starved cluster runs fewer epochs.
So clusters that are compared ran side by side, with data in memory. *Slowed* runs have the usual rows in each epoch and write, at two fifths or a fifth of the pace. No answer was wrong.

## Where the CPU goes

These are shares of all three nodes' samples over 12 s of `small`, on large nodes.

| % | about 25 s into the load, on a disk | about 80 s in, with data in memory |
|---|---|---|
| Owners' tasks, and sealing their changes | 45 | 45 |
| of which the first stage | 11 | 9 |
| The stores' merges and other upkeep, on three replicas | 12 | 14 |
| Applying the changes there | 5 | 2 |
| Readers, the exchange, the coordinator and their wake-ups | 9 | 10 |
| Raft and its sockets | 8 | 9 |
| The log | 8, of which syncs 5 | 2 |
| Clients' threads: writes, and small reads | 9 | 12 |
| Dashboards' other reads | 4 | 5 |
| Analysts' scans | under 1 | under 1 |

Three costs cut across those lines. Look-ups in the store are 7%. Going to sleep and waking, 12,000 times a second, is 7%. Fresh pages are 11% while the first minute of history fills, and 3% after it.
No function of ours has over 2.2%.

**Without any of the owners' or the stores' work, about 1.4 cores would be left.** So the aim takes cheaper writes, messages and reads as well as cheaper epochs.

## Kept blocks for nodes of moderate size

A node of under 8 GiB uses the system's allocator, which is [tighter](memory.md#the-allocator). That is every node of the fleet, at 3 GiB, and of a cluster on a laptop. `malloc` and `free` were 16% of
the small fleet's samples. glibc keeps only seven freed blocks of a size for each thread, and none over 1 KiB.

Large nodes already have [each thread keep its last blocks](hot-memory.md#the-blocks-that-were-freed-last). From 2 GiB on, a node now does that in front of the system's allocator, for blocks of up to 8 KiB.
That is at most 0.4 MiB a thread. A smaller node stays as it was, since 20 MiB matter there.

Slowed `small` with its readers, at `--memory 3GiB`. Each column is one round, in CPU-seconds for a million rows:

| | 1 | 2 | 3 | the allocator's samples in round 3 | largest node, MiB |
|---|---|---|---|---|---|
| The system's allocator | 98.4 | 100.4 | 111.8 | 15.9% | 475, 552, 555 |
| Keeping blocks of up to 1 KiB | 93.4 | 98.5 | | | 490, 559 |
| **Of up to 8 KiB** | 91.4 | 95.1 | 103.0 | 8.0% | 495, 571, 579 |
| That, without glibc's fast bins | | | 106.9 | 7.2% | 581 |
| That, with heaps that grow by 2 MB and shrink by 4 | | | 103.8 | 7.6% | 591 |
| glibc's own cache, raised to 256 blocks | 94.7 | | | | 561 |
| mimalloc, as on a large node | 94.2 | | | | 595 |

In round 1 all five clusters fell behind, and were not valid. Only round 2 had equally many epochs in each, so trust its 5%.
`dense` at 400,000 rows/s and 2 GiB has few blocks for its rows, and gained nothing that shows: 5.54 against 5.48, at 935 against 960 MiB.
The fleet has no pair of runs that compare.

## Fewer partitions

| slowed, without readers; CPU-seconds for a million rows | 12 | 6 | 3 |
|---|---|---|---|
| `small` | 59.0 | 48.4 | 41.9 |
| `dense`, with each partition's queue and threads doubled for 6 | 3.45 | 3.40 | |

This is by far the largest gain for `small`, and partitions can now be [split](partition-splits.md) later. **The default still stays at 12.** The main job gains next to nothing from fewer, and each task
runs on one thread in each partition, so a heavy join or window would have half the cores. Seven busy cores could not show that price. The manual tells a light load to ask for three.

Founding three and splitting by load was not built. A split waits while any view is behind, which is just when it would be wanted.

## Tried, and not kept

| idea | as it is | with it |
|---|---|---|
| No deferral at this rate, slowed and without readers for 30 s | 59.0 | 53.6 |
| The same with readers for 100 s, at the full rate | 39.2 | 39.6, in 6% more epochs, and 42% more bytes sent |
| Sieving at 16 layers, not 8 | 59.0 | 59.2 |
| Always merging layers under 2 KiB, not 8 | 59.0 | 60.5 |
| A node's partitions in turn on one thread, for stages of up to 20 ms | 59.0 | 57.8, in 5% fewer epochs, which were longer |

## Wrong guesses

- **Deferral would not pay for 400 rows a partition.** The first short run agreed. The long one did not, probably since most keys are new to the prefilter and the mirrors in the first seconds.
- **Searching the mirrors, at 5% of one early profile, would be worth a hash table.** That too was new keys. A minute later it was 1%.
- **A profile of `small` would stand for the fleet's.** On a large machine its three nodes get the other allocator.

## What is left

| idea | at most, by the profile |
|---|---|
| Running a node's partitions as one, in the stores too | 29% without readers |
| One replica merges, and sends the others the result | 7% |
| A thread for each partition, so that its stages find their caches warm | Unknown. It takes quiet cores to measure. |
