# History lies in the log's files

## The problem

Since 0.2.0 a checkpoint holds the whole history, so that a minute of epochs outlasts a rolling restart. That took the p99 of `dense` from about 0.6 s to
3.2 s. Each logged run was written a second time, and so was each merged layer that only history had. A checkpoint
synced about 100 MB at once, and the log's syncs waited behind it.

## Options

| where history is | verdict |
|---|---|
| In files of its own | [Built earlier](archives.md), and taken out. It writes as much. |
| An old checkpoint and a kept log | A restart would replay about 4 GB a node. |
| A log for each partition | Not built. Each sync would become twelve. |
| **Hard links to the log's files** | Chosen. Truncation, replay and the log's format stay as they are. |

Links alone leave the merged layers to write. So a version of history is now a *step*: the version before it, plus its own runs. Only a checkpoint's
version has its real stacks. One version in 32 also stays in memory as it was, so that a read has few more layers than before.

## What each change gains

`tidemark bench --profile dense --rate 700000 --writes-per-second 2 --epoch-interval 250ms --no-readers`, counted over 60 s of 100, with temporary switches in one
release build. The threshold for checkpoints was scaled down with the rate. Single runs on eight cores at a raised priority, on a machine at a load average of 120 to 220.
So the runs had different numbers of epochs, bytes are good to about a tenth, and the times are only a hint.

| | epochs | the store's files, bytes a row | all, bytes a row | in log syncs of over 40 ms, s |
|---|---|---|---|---|
| With everything switched off | 310 | 130 | 282 | 10.7 |
| Links and paced syncs | 187 | 50 | 196 | 22.7 |
| And steps | 195 | 42 | 191 | 11.6 |
| And a smaller scrub, fewer saves of large tails, and a sieve at 16 layers | 278 | 45 | 195 | 3.4 |
| The floor: 35 of rows in the log, 79 of view state in the log, and 30 of segments | | 0 | 144 | |

So the nodes write 31% less, and the store two thirds less. What it still writes is mostly the merged layers of each checkpoint's own version.
A row costs more here than at the full rate, where more rows share each epoch's groups. In proportion the 200 bytes there become 140, and the aim was 110. That needs a smaller log of view state too.

In a shorter series at 1,000,000 rows/s, the time in slow syncs was 16.0 s with nothing, 13.7 with pacing, 6.7 with links too, 2.4 with steps too, and 7.7 with everything.
Other work shared the disk, so neither series shows what pacing gains by itself. Freshness at the full rate was not measured.

The folders had 9.4 GB after 90 s, against 9.6, and the largest node had 2,134 MiB of memory against 2,274.

## The smaller changes

- **Sieving at 16 layers was taken out again.** The store was 11.8% of the profile with it and 10.7% without, as look-ups lost what merges gained. That run had more epochs, though.
  The third workload took 138 and 155 CPU-seconds a million rows, against 133 and 160. Sieving late only on the replicas that nobody looks keys up in is not tried.
- **The scrub** leaves out history that is under five minutes old, unless the replica is known to be damaged. Its gain did not show through the noise.
- **A region's checkpoint copies its unflushed rows,** which pile up when epochs are late. A tail of over 4 MiB is now saved at most every 20 s. Tails were 2 to 4 bytes a row in all
  these runs, none of which was overloaded, so that gain is not measured.

## What we had to add

| danger | answer |
|---|---|
| A link keeps other groups' bytes. One small view beside a large stream would keep the whole log. | A file is linked only if a third of it is history, and for 150 s at most. |
| Copying out when space is short was the first plan. But a file goes only once every partition has let it go, so that would take room before it gave any. | Links stay, and run out in time. They also let a checkpoint succeed with little room. |
| The log drops old files from the page cache, so a restart would read some 500,000 indexes from all over the disk. | A layer of history is opened when it is first read. |
| A log that has lost its end writes other entries in the same place, and a run of the same size would pass every checksum. | The manifest has the checksum of each run's index. |
| Twelve partitions link to the same few hundred files. | They share one descriptor for each. |

A kill, a fill, expiry, `TRUNCATE`, backups and `recover` see the same versions as before. A checkpoint that is sent has no links.

## On a quiet machine

`tidemark bench --profile dense --seconds 90` on 32 cores of an AMD EPYC, alternating 122c9026 and ac1c9c5e. All six runs were valid. The new build also has paced syncs,
the throttle and [resident keys](resident-keys.md), so this is their sum. It still sieved at 16 layers, and had the first rule for huge pages. Bytes are the machine's `pgpgout`.

| | 122c9026 | ac1c9c5e | target |
|---|---|---|---|
| Freshness p50, s | 0.49, 0.29, 0.23 | 0.19, 0.20, 0.20 | |
| Freshness p99, s | 5.95, 7.54, 2.05 | 0.91, 1.31, 1.11 | 0.25 |
| Freshness, worst, s | 6.83, 8.06, 2.41 | 1.18, 1.67, 1.67 | 1 |
| Write acknowledged, p99, s | 2.23, 2.03, 0.56 | 0.18, 0.22, 0.21 | |
| Bytes written for a row | 201, 200, 212 | 138, 139, 138 | 110 |
| CPU for a row, µs | 3.44, 3.21, 3.58 | 3.15, 3.24, 3.04 | half |
| Largest node, MiB | 4,057, 4,529, 4,586 | 4,503, 4,563, 4,654 | |

Every target is still missed. In all three new runs, the progress line at 70 s shows a p99 of about 1 s, and those from 80 s on show 0.21 to 0.34 s.
We took that for something that happens at a fixed point of the run, such as the first expiry of history. That was a wrong guess.

## The tail is the disk's

`tidemark bench --profile dense` at 03df6f7d, on a quiet 32-core AMD EPYC virtual machine. Each second, a script read the kernel's counters for the disk,
and it also collected `system.slow_epochs`. These are single runs in this order, and all were valid.

| data, and flags | seconds | freshness p50, s | p99 | worst | CPU for a row, µs | the worst seconds |
|---|---|---|---|---|---|---|
| On disk | 85 | 0.243 | 1.10 | 1.49 | 3.47 | 0 to 2, 34 to 45, 70 to 76 |
| On disk | 180 | 0.208 | 3.31 | 4.78 | 3.46 | 45 to 50, 78 to 89, 117 to 123 |
| **In memory** | 80 | 0.159 | 0.232 | 0.323 | 3.54 | |
| On disk, `--analysts 0` | 80 | 0.232 | 1.69 | 1.97 | 2.76 | 24 to 35, 49 to 52, 77 to 79 |
| On disk, `--epoch-interval 50ms` | 20 | 0.139 | 0.221 | 0.273 | 3.35 | It ended before the first slow spell. |

- Slow spells come every 25 to 40 s. They need no analysts, and begin before any history has expired. Nearly all their slow epochs are longest in `stage`.
- In a spell the disk mostly takes 320 to 420 MB/s, and the nodes use fewer cores than usual. Outside one they write about 410 MB/s.
- Between spells, a usual second's worst freshness is 0.23 s, both in the first 20 s and from 160 to 180 s. Nothing later was run.
- The disk is also read at 50 to 150 MB/s at times, even without readers. The scrub is the likely cause, though three nodes should read only 48 MiB/s. It counts the runs that it checks, and not what it reads ahead.

We infer that the spells are the host writing back its own cache. That cannot be seen from the guest. If so, only fewer bytes will help. The first three [have since been built](congestion.md):

| change | gain, by estimate | cost |
|---|---|---|
| Twice the log between a partition's checkpoints | 9 of 138 bytes a row | Longer replay. More memory, unless history is linked and evicted between checkpoints. |
| Checkpoints and flushes wait while the log's writer has a backlog | A third of the bytes during a spell | Memory for tails |
| The scrub counts what it reads, and waits likewise | Up to 100 MB/s of reads | Damage is found later. |
| The queue of deferred rows refers to the regions' logs | 33 bytes a row | [A redesign](deferral.md#the-options) |

## Through a rolling restart

`dense` at 200,000 rows/s for 130 s with six restarts, data in memory, and a client that read epochs of 8 to 50 s ago on every node. The new build has other changes too.
In the order run, while the load average fell from about 150 to 40, which moved the times more than the builds did:

| | freshness p99, s | worst, s | largest node, MiB | old epochs answered, all right |
|---|---|---|---|---|
| New | 5.01 | 7.98 | 1,983 | 122 |
| Old | 3.55 | 4.27 | 2,765 | 283 |
| Old | 1.01 | 2.42 | 3,625 | 442 |
| New | 0.38 | 1.21 | 2,715 | 463 |

All four were valid, and no read got `72000`. A first run of the new build, at ordinary priority on crowded cores, was not valid: it got 27 s stale. Its 159 answers were right too.

## Checks

We planted eight bugs: an offset that is off by one, a link to a run that spans two entries, a step that ignores a drop, one that keeps a stack which is gone, a history that
starts a version late, links in a checkpoint that is sent, a current layer that stays linked, and no comparison of an index's checksum. The store's tests caught seven. The test for the last
spoiled other runs too, and so passed without the check. It now swaps one whole entry, and catches it.

With a checkpoint every 24 attempts, the history check held through 11 power cuts and full or slow disks, and through 19 other faults that damaged five linked files.
One earlier run with the first set of faults had no wrong answer, but waited in vain for rows to be deferred. Deferral pauses by timings, and the machine was very busy; we did not trace it.
