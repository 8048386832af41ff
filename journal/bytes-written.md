# Fewer bytes for a row, in the same format

## The problem

The nodes of `dense` write 138 bytes for a row, and [the tail of freshness is the disk's](congestion.md). The target is 110, and format 4 is fixed.
Two changes save about a tenth. **The target is still missed, and CPU did not move.** Neither was run at the full rate, so their effect on freshness is not known.

## How it was measured

All runs shared a machine at a load average of 40 to 130. Trust the bytes, and not the times.

- **Slowed:** `dense --rate 750000 --writes-per-second 1.25 --epoch-interval 400ms --analysts 0`, with data in memory, and temporary counters and switches in one build. Its epochs have the usual rows.
  But stripes are drained four times as often for a row, and checkpoints came after 64 MiB, so view state costs more than at the full rate.
- **Engine alone:** the `profile` example of `views`, with `ms=100 readers=3 epochs=300`. It has the full rate's proportions and one replica, whose bytes are tripled here.

## Every byte

Two pairs of slowed runs, all valid, counted over 55 s and 85 s. In the second pair the runs had 246 and 211 epochs, which flatters the log of view state.

| bytes a row, three nodes | before | after |
|---|---|---|
| Rows in the log | 35.1, 35.1 | 35.1, 35.1 |
| View state in the log | 79.5, 76.6 | 69.2, 67.8 |
| Segments. None is merged, and the figure follows how many flushes were counted. | 28.3, 25.4 | 28.4, 27.4 |
| The stores' checkpoints and merges | 18.8, 21.4 | 8.8, 12.9 |
| Regions' tails | 1.0, 1.6 | 0.7, 2.6 |
| Manifests, and the log's framing and rewrites | 0.6, 0.7 | 0.7, 0.8 |
| All | 163, 161 | 143, 147 |
| CPU, µs a row | 3.50, 3.80 | 3.69, 3.14 |
| Largest node, MiB | 2,235, 2,400 | 2,281, 2,546 |

In a third run before the changes, the log of view state was 33 for the queue of deferred rows, 31 for other values, 9 for keys, and 3 for filters and indexes.
By the gains below, the full rate should now take about 127. Rows, their queue and their segments alone come to about 90.

## A checkpoint merges what it is about to write

A checkpoint wrote every merged layer that was only in memory. A busy key was in several of those, one for each tier. And the small ones were
merged again seconds later, so the next checkpoint wrote their entries a second time. Now those layers first become one.

| engine alone | before | after |
|---|---|---|
| Merged layers that a checkpoint writes, MB | 15.4 | 8.2 |
| The same in bytes a row, for 24 checkpoints | 12.3 | 6.6 |
| One replica's upkeep, ms an epoch | 46.6 | 48.5 |
| Two partitions with a sixth of the rows and keys, for 2,400 epochs: merged layers written, bytes a row | 21.4 | 11.3 |
| Their upkeep, ms an epoch | 9.1 | 8.2 |

The merge is skipped while memory is short. If it fails, as on a full disk, the checkpoint is still tried.

## Hot keys do not wait

[Deferral](deferral.md) trades rewriting a key's groups for queueing its rows, at 11 bytes each. That loses for a key with hundreds of rows in an epoch,
and only the mean key was judged. Now a key's rows are merged at once if it has four for each of its groups, and four times the mean key's.

| engine alone: rows for each group that make a key hot | entries an epoch | log of view state, bytes a row |
|---|---|---|
| No key is hot | 75,900 | 54.8 |
| 8 | 76,200 | 52.7 |
| **4** | 78,700 | 49.4 |
| 2 | 83,800 | 49.2 |

With both changes, readers and owners took 344 and 338 ms an epoch against 362 and 354, and one replica's upkeep 30 and 30 against 42 and 34.
The readers, which did not change, were 5% quicker too. So only the upkeep's gain may be real.

How many groups a key has is learned from the last epoch's hot keys. So a busy key with a group for nearly every row is hot for one epoch, and then waits again.
The slowed runs had a first form, without the comparison with the mean, and in which late rows counted towards that number. In the engine alone both forms log 49.4.

To test that any row may skip the queue, we made every key hot whose number of rows leaves 1 when divided by 3. No test of views got a wrong answer.
Five of the 201 failed, each at an assertion on how much is deferred.

## Tried or weighed, and left out

| idea | gain, bytes a row | why not |
|---|---|---|
| LZ4 for entries of 8 bytes or more, not 32 | 1.3, engine alone | Each look-up in such a block must decompress it. |
| For entries of 4 or more, and if a quarter is saved | 2.2, engine alone | The same, for many more blocks |
| A layer on disk is merged at six times its entries, not three | 2.4 over the 2,400 epochs | One run, which had a checkpoint fewer. Reads would meet more layers. |
| No filters in logged runs | 1.9 by arithmetic | Look-ups need them. |
| A region saves its tail after every fourth flush | About 1 by arithmetic | A restart would flush more again. |
| History leaves out an internal arrangement even in epochs that change it little | At most 0.2 | We had guessed that this caused much of a checkpoint. Merged layers of history are that small. |

What would reach 110 is [a queue that refers to the regions' logs](deferral.md#the-options). Lanes of deltas or with a dictionary would also shrink a row's time and key, which are
35 of its 91 bits, in both logs. Each needs a new format.

## Where the CPU is

Shares of all nodes' samples, in 20 s of a slowed run with analysts, before the changes:

| threads | % | of which in the kernel |
|---|---|---|
| Epochs, stores and flushes | 62 | 11 |
| Clients | 12 | 3 |
| Raft | 10 | 4 |
| The log | 7 | 6 |
| Cheap queries | 5 | 1 |
| Scans, which grow with the run | 5 | 1 |

Decoding `COPY` is under 1%, and our code for segments and packing about 2%. The write path's largest symbols are the kernel's: clearing fresh pages for the log, and switching threads.
So [its cost still belongs to the write](ingest-cost.md), and not to the row.

With six analysts that hardly pause, the largest part of a scan was DataFusion's hashing of group keys, at a tenth. Decoding and comparing times was about another tenth.
A scan could skip that for zones that lie wholly within its range, but the query's own filter would then have to go. That was not built.
