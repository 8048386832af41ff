# Shortening an epoch

## The problem

A dashboard is stalest just before a commit. It then lacks what was due since the pin before last, so p99
freshness is about the interval, plus an epoch from pin to commit, plus a write's 50 ms. The default
interval is fixed at a second. That leaves the epoch, which took 480 ms on a machine that was 80% idle,
and the stalls, since one of a second or two is enough to set the p99 of a five-minute run.

## Using the idle cores

| change | why |
|---|---|
| A busy region's rows are cut between producers, for several threads | Reading was a third of the epoch, on one thread for each region, and the busiest region set the pace. Producers tend to have keys of their own, so the pieces combine as well apart. |
| A stage's tasks run side by side, on up to four threads a partition | The first stage ran on one thread, and most of its tasks do not depend on each other. More threads would wait for its longest chain. |
| Groups are packed with BMI2 and `lzcnt` | Packing and unpacking was the largest entry of the profile. |
| Freed memory is kept until a node nears its cap | mimalloc's purge delay is really a period. Every ten seconds it gave back an epoch's working memory, which the next epochs faulted in again. |
| The log's older files leave the page cache | For its first half minute every write needed fresh pages, which a new virtual machine is slow to supply. |

They were measured together: `tidemark bench --profile dense --seconds 45`, three alternating runs on a
32-core AMD EPYC that ran nothing else. The steps are medians from the nodes' debug log, in ms. All runs were valid.

| | before, `9b86f2a` | after, `b781f13` | after, with 400 ms epochs, 22 s |
|---|---|---|---|
| Read and send | 217, 158, 153 | 106, 101, 101 | 82, 79, 81 |
| The owners' stages | 235, 187, 177 | 129, 123, 119 | 110, 102, 106 |
| Staging, as the rest of the owners' time | 292, 130, 130 | 132, 130, 132 | 117, 111, 123 |
| Pin to commit | 771, 486, 469 | 374, 366, 362 | 315, 295, 318 |
| Freshness p99, s | 1.91, 1.56, 2.82 | 1.64, 1.42, 2.34 | 0.79, 0.93, 0.82 |
| CPU-seconds for a million rows | 2.86, 1.99, 1.92 | 2.48, 2.30, 2.28 | 3.19, 3.03, 3.15 |
| A read of up to 1,000 rows, p99, ms | 41, 19, 19 | 30, 26, 25 | 28, 23, 25 |

The first run was the machine's first. So an epoch lost a quarter of its time, for **a sixth more CPU
and 7 ms on a small read's p99.** The CPU also pays for [smaller segments](ingest-cost.md#smaller-and-cheaper-segments).
We think that most of it is threads that share a physical core, but did not measure the two apart.
Freshness comes first, so we kept the threads.

## What that run showed next

These were found on a machine at a load of 60 to 100, where times mean little. Only their sum, with
[a third less memory to fault in](memory.md#the-allocator), was measured on a quiet one, in
[Performance](../docs/performance.md). At a load of about 25, two alternating pairs of 9 s took reading from 179 and 213 ms
to 111 and 101, and the owners' stages from 213 and 282 ms to 101 and 93.

**Staging had become the longest step, and still is.** Each node syncs 60 MiB, 4 MiB at a time, so that a commit
record never waits long. On the busy machine three writers of 60 MiB took 138 to 271 ms that way, and 78 to 141 ms
with 16 MiB, so we sized batches by the disk's recent speed. **That was a wrong guess, and was taken out.** At a load
of 17 the medians were 107 and 90 ms, real staging was no quicker, and the commit record waited about 15 ms longer. Three
nodes on one disk are bound by its 1.8 GB/s, and only fewer bytes would help.

**Readers' threads used about 25 ms of CPU each, and the step took 100.** Rows were dealt out beforehand, so the
epoch waited for whichever thread had a backlog's rows, a page fault or no core. Threads now take pieces of about
16,000 rows from a queue.

**Upkeep ran at the wrong moment.** It woke at a commit, but only if it had not run for 500 ms, and its own timer
is 500 ms. So by the code it often skipped that turn, and began its flushes and merges just before the next epoch.

**Three of the six runs stalled at their 42nd second,** in the log's syncs alone. That is when the log's
second purge is due.

| suspect | test | outcome |
|---|---|---|
| Deleting 7 GB at once, on a file system that discards | Deleted 3.6 GB of new files, and 6.7 GB of older ones, beside a writer that synced | No sync took over 30 ms, so deletions are not paced. |
| Copying forward what is still alive | Watched the log's folders each second | In four seconds the three nodes read 1.4 GB back from the disk and rewrote over 400 MB, for partitions whose checkpoints were seconds away. |

A purge now copies at most 1 part in 128 of young files, while the disk has room, and the same minute
rewrote 48 MB. Our first try asked that only of
a run's last file, and changed nothing: a file holds a third of an epoch, so many have none of a given partition.
The stall did not show on the busy machine, so
**this is a likely cause and not a proven one.**

On the quiet machine afterwards, three runs of 60 s had epochs of 330 to 360 ms, and a p99 of 1.36 to 1.55 s. That is
less gain in the median than the busy machine had promised. Two of them still had their worst seconds from the 42nd
to the 46th, at 1.6 and 1.8 s where it had been 2.0 and 2.8. So copying was at most a part of that stall.
[Deletions were looked at again](log-files.md#stalls).

## Weighed, and not built

| idea | why not |
|---|---|
| Reading most of an interval's rows before the pin | The last slice still touches most keys, so owners would get each twice. We estimated 40 ms for 8% more CPU. |
| Sending staged changes to the third replica only after the commit | It would save a third of staging, but that node's dashboards would wait for as long. |
| A long time slice for epochs' threads, so that reads preempt them | Beside two spinning threads on one core, a sleeper's p90 delay fell from 4.7 ms to 0.1, but its p99 rose from 5 ms to 10. |
