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
