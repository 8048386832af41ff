# Letting the log go first

## The problem

[The tail of freshness is the disk's](linked-history.md#the-tail-is-the-disks). In spells the benchmark's one disk takes about 380 MB/s, and three nodes want 410, and read up to 150 more.
Only the log, about 300 MB/s, has anyone waiting for it.

## Can the log be smaller?

Hardly. We compressed whole files of a `dense` node's log, whose epochs were about four times their usual size.

| | left of the file |
|---|---|
| `lz4`, `zstd -1`, two files | 81 and 84%, 72 and 74% |
| LZ4 on pieces of 16 KiB, as runs are, a third file | 70% of the pieces keep over nine tenths. Only 9% keep under seven tenths. |

Two thirds of the log are rows, once in the regions and once in the queue of deferred rows. They are random readings, packed to the bit already.
Accepting any gain of a quarter in a run would save about 4% of the log, and each look-up would have to decompress. Zstandard on whole entries would end the links,
which need a run to lie in the log as it is read. Neither was built. What is left is [a queue that refers to the regions' logs](deferral.md#the-options), a third of the log.

## What was built

| change | why | cost |
|---|---|---|
| While the log's large syncs are slow, flushes and checkpoints wait for up to four times their size, and the scrub slows as much. | They are a third of the bytes. That covers about 12 s for a region of `dense`. | More unflushed rows, within their budget. A follower whose own disk is well may encode a flush that its leader has put off. |
| A partition's checkpoint waits for 128 MiB of log, not 64. | Each rewrites the hot keys, however little was logged. | Replay after a restart doubles. History may push 384 layers, not 192, or it would save merged layers in between. |
| History leaves memory after every 32 MiB of log. | It left only at checkpoints, so rarer ones would have kept more. | |
| The scrub reads a small run once, and is paced by what it fetches. | A run is checked from its end backwards, and each step back fetched a fresh megabyte that was not counted. | |

Patience is one number, which grows while slow syncs take over an eighth of the time, and fades within 3 s. So the fullest regions go first when a spell ends.

| weighed, and not built | why not |
|---|---|
| Pausing between the pieces of a file that is being written | A store's upkeep holds its lock meanwhile, so its layers would pile up. A bulk load always has a busy log, and must not starve the flushes that make room for it. |
| Judging by the share of the time that the log is syncing | A disk with slow small syncs is always busy, and other writes change little there. |
| A flag that is on or off | All regions would flush at once when it went off. |

## What each change gains

**This is mostly not measured.** We counted bytes by kind of file in `dense --rate 500000 --no-readers` for 105 s, with the thresholds cut to a quarter, and made the syncs share a simulated disk with spells.
But the machine had a load average of over 200, each cluster got about one core, and no run was valid. They had 45 to 60 epochs, where 420 were due.

| bytes a row | log | the store's files | segments | regions' tails |
|---|---|---|---|---|
| As before | 118 | 36 | 25 | 6 |
| Twice the log between checkpoints | 118 | 31 | 25 | 10 |
| And patience | 115 | 31 | 27 | 9 |

So the store wrote a seventh less, in single runs. Their times say nothing about patience.

## On a quiet machine

[The earlier figures](earlier-figures.md#shortly-before-030) have three runs of 180 s at 679a00b6, in turn with 122c9026. They have every other change of that release too.
The build just before this change was not run. The nearest figures are [those of ac1c9c5e](linked-history.md#on-a-quiet-machine), for 90 s on another such machine.

| | ac1c9c5e, 90 s | 679a00b6, 180 s | 122c9026, 180 s |
|---|---|---|---|
| Freshness p99, s | 0.91, 1.31, 1.11 | 0.55, 0.96, 0.69 | 6.27, 4.70, 3.63 |
| Write acknowledged, p99, s | 0.18, 0.22, 0.21 | 0.09, 0.17, 0.11 | 1.74, 1.03, 1.03 |
| Bytes written for a row | 138, 139, 138 | 138, 137, 139 | 203, 205, 208 |
| Bytes read for a row | | 6, 6, 6 | 41, 38, 39 |
| Largest node, GiB | 4.4, 4.5, 4.5 | 5.9, 6.1, 5.8 | 4.6, 4.6, 4.8 |

- **The spells are still there.** In them a 5 s window has a p99 of 0.3 to 1.5 s, and between them of about 0.22. Builds without this change have had runs of 0.52 to 3.3 s, so its own gain is not proved.
- **We expected 9 bytes a row less, and see none.** A longer run merges more, which may hide it.
- **A node's peak is about 1.3 GiB above 0.2.0's.** This change was the first suspect, but [the largest use was history](peak-memory.md).
- Reads have fallen to 18 MB/s.

The next step is to run this change against its parent, and to count bytes by kind of file there. [A slowed run has that count](bytes-written.md). The log alone wants about four fifths of a slow spell's speed, so a p99 of 0.25 s on one such disk needs a smaller log.
