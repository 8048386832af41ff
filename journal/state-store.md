# The store of view state

## The problem

Up to a million view rows change each second, mostly the same ones as a second ago, on each of three
replicas. The whole system aims at under 0.9 CPU-microseconds for each of 3 million rows a second,
so one microsecond a key on every replica would use all of it. Versions stay readable for a minute,
and one disk of 580 MiB/s may serve three nodes whose Raft logs already hold every change once.

All figures are from `examples/load.rs`: one partition, 83,300 keys an epoch, 600 epochs, single
runs on a busy machine. Times for the same code differed by up to a half between runs, so small
differences in them mean nothing. The load is synthetic. The tables are of the first form of a run;
[owners.md](owners.md) says why it changed, and [replay.md](replay.md) why every epoch is logged.
[archives.md](archives.md) says what has since replaced the two decisions on history.

## Decisions

**The log entry is the stored form.** The owner has to sort and encode its changes anyway. A replica
checks one checksum, copies each run once and reads its index: 30 to 72 ns a key. A general
key-value store was not tried. It would insert each key into a table in memory on every replica, and
write its own log or tables beside ours.

**Versions are lists of layers, not stamps on keys.** RisingWave's overview of Hummock (read) also
takes only sorted batches with distinct keys, one for each epoch, but appends the epoch to each key
and keeps everything above a watermark through compaction. With a minute of history and the same keys
each second, that would put sixty copies of each hot key in the way of every scan and merge. Here an
old version just keeps pointing at its old layers, and the newest knows nothing of them.

**A merge leaves the newest run alone.** It reads only that run's keys, to drop what they shadow.
Keys and values are compressed apart, so a block that is wholly shadowed never has its values
decoded.

| every key touched each epoch, merging at 4 runs | upkeep, ns a key | bytes written for each logged |
|---|---|---|
| merge all four | 220 | 0.35 |
| sieve three by the fourth | 149 | 0.16 |

The gain in time is smaller than expected and near the noise. The gain in writes is solid.

| runs before a sieve | upkeep, all keys touched | upkeep, a random half touched | prefix scan, half touched |
|---|---|---|---|
| 2 | 122 ns | 840 ns | 45 µs |
| 4 | 149 ns | 658 ns | 49 µs |
| 8 | 96 ns | 366 ns | 49 µs |

The first choice was 4, for fear of slow reads. Reads hardly noticed 8: a shadowed layer costs them
its keys and not its values. Keys that are touched only now and then remain the worst case, since
they survive a sieve and are rewritten just before they change again.

**History spills youngest first.** Oldest first is the habit, and is wrong when everything expires at
a fixed age: if memory holds 40 of the 60 seconds, every run becomes the oldest in time and is
written. Youngest first lets some runs live out their minute in memory.

| 512 MiB, sieving at 4 runs | bytes written for each logged |
|---|---|
| oldest first | 1.01 |
| youngest first | 0.45 |

Spill files are not synced. History that does not fit must still be written once by each replica,
which is the largest cost left. Reading it back from the Raft log would remove that, and was not
built.

**Checkpoints hold history, unless the partition is very busy.** At first they left it out, since it
writes every run a second time, and the history check then found epochs that no replica could read
after a power cut. We weighed three repairs, and built the last.

| repair | price, by arithmetic at 3,000,000 rows/s on three nodes and one disk |
|---|---|
| Reopen at a checkpoint a minute old, and replay the log | The log is one stream for all groups, so about 30 GB of it stays, and a restart reads a third of that |
| Always write history | Over 100 MB/s more, on a disk that epochs already wait for |
| Write it up to 3 MB/s of log a partition | Above that, history is lost if all three replicas restart within it |

History also gives up the arrangements that only epochs read: facts below a join, the sides of joins,
ordered extremes. They were a third of its bytes. Reading one that is gone is an error, never an
empty answer, because a view that is resumed later could otherwise seem to have no rows.

**Compression was the owner's main cost.** It was 55% of all samples in the first profile.

| codec | encode, ns a key | log, MiB an epoch |
|---|---|---|
| `lz4_flex` with its safe encoder | 604 | 8.5 |
| C LZ4 | 497 | 8.4 |
| C LZ4, acceleration 4 (chosen) | 371 | 8.9 |
| C LZ4, acceleration 16 | 174 | 12.6 |

These four ran back to back for 150 epochs; the chosen one measured about 245 ns in later runs. A section
is now compressed only if that halves it. This load's values just miss that, so it logs 12.4 MiB an
epoch, which is worse. In return a hot key is found in 13 ns and not 157, and encoding takes half the time.

## Testing

A model test draws attempts, aborts, repeated entries, upkeep, reopening and restoring, with tiny
blocks and quotas so that a few hundred keys reach every path. Five bugs were planted. It caught
three: deletes dropped above the bottom layer, a merge installed in versions that lack its shadows,
and a block copied although another layer had its last key. It missed a checkpoint that forgets an
attempt's first entries, which now has a test of its own. The fifth, planning a merge over layers
that are already being merged, wastes work and changes no answer, and no test notices it.

The first test quota for merges was smaller than the inflow, and the test of bounded growth failed on
the number of layers. Tests now use the shipped rule, which grows with the bytes logged.
