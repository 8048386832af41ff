# Many groups on one log

## The problem

Three nodes must take 2,400 proposals of 30 KB a second, and 100 MB of view state in a burst each
second, while the commit record that ends each epoch stays quick. Six hundred nodes must hold 36,000
mostly idle replicas, and still replace a leader in about 1.5 s.

All figures are from one shared 32-core machine with one disk, in the development profile, with
three hosts in one process (`examples/hosts.rs`). Other work was running, and its load is given.

## Elections without ticks

The library is never ticked. Nodes exchange a pulse every 200 ms, any frame counts as one, and a
follower keeps its leader while the leader's node is alive. TiKV's sleeping regions are reported to
have given ten-minute failovers, so the risk was known: a sleeping group that nobody wakes.

- Each header says how long its sender has not heard from the receiver, so a one-way partition is
  seen by both sides in 1 s. A flag for "I hear you" would take twice that.
- A stuck disk counts only against a peer whose own disk is well. With a plain timeout, a stall of
  a shared disk would unseat every leader for nothing.
- Time is counted in the driver's own ticks, so a node that was frozen blames nobody.

The risk came true once. A follower missed an election and the removal of its old leader, whose node
stayed alive, so it ignored every trial for 45 s, until the audit that backs all this up. A peer
that hails from a later term now makes it forget its leader. The simulator's limit on recovery was
then lowered from 60 s to 25 s, below the audit's period, so that the audit cannot hide the next one.

| idle groups, each on all three hosts | cores for all three |
|---|---|
| 29 | 0.014 |
| 1,029 | 0.052 |
| 12,029 | 0.34 |

That is a visit to each replica ten times a second, measured soon after founding. A node of the
large cluster has 60 replicas. The first try at 12,000 had not finished founding after 100 s. The
driver served its tick first and then one event or finished job a turn, so slow ticks starved the
rest. A turn now takes all that is queued, and the next tick is counted from the end of the last.

## Small writes beside large ones

State groups' appends use the bulk connection. On the disk, small writes overtake large ones, and a
sync takes no more large writes once it has 4 MiB of them.

| machine's load | meta, 500 B: p50, p99 | regions, 30 KB: p50, p99 | state, 8.3 MB: p50, p99 | cores |
|---|---|---|---|---|
| 7, no state | 2.6, 19 ms | 4.7, 18 ms | | 1.3 |
| 7 | 3.6, 88 ms | 5.0, 97 ms | 159, 484 ms | 2.0 |
| 46, with others on the disk | 49, 224 ms | 44, 365 ms | 316, 535 ms | 1.7 |

The one disk takes 516 MB/s here, near its limit. No run had an election or a refusal. A cap of
16 MiB was tried, in three alternating pairs at load 65. The meta group's p99 was 196 to 399 ms
against 89 to 539 ms, which is noise, so the cap stayed.

## What the released libraries do

Each was read in `raft` 0.7.0 or `raft-engine` 0.4.2.

| finding | answer |
|---|---|
| Proposing a membership change parses its protobuf, and a second pending one becomes an empty entry | The entry holds our own encoding of the whole membership, appended directly. The library is handed a new tracker when it is applied. |
| Before a campaign, and for committed entries, the library reads the log and cannot wait | It gets outlines without payloads. The replica applies real entries itself, and fetches old ones in a job. |
| A sole voter's messages leave before its term is synced | A leader's messages wait for its term. |
| A late rejection can set the next index at or below the match | Raised again after each rejection. |
| An answer that says nothing new leaves a follower in the probing state | It is moved on by hand. |
| Snapshots need care at every step | They never enter the library. The replica is closed, and opened again on the checkpoint. |
| `Engine::sync` returns without syncing, as any empty write does | The liveness probe writes a key. |
| A read may race with a purge | They share a lock. |
| The purge copies forward whatever is alive in the oldest 70% of the files, at once if a group has 32 entries or fewer there. That is most view state | We count live bytes by file, and give up only runs that are seven eighths dead. Chosen from the source, not measured. |
| To read an entry, the engine reads and checks its whole batch | See below. |

## One batch or many

At first a sync was one batch for all groups, which is atomic for free. But then each of 16 regions
reads everybody's bytes after a restart. For 860 MB, five seconds of the full load:

| | CPU to write | CPU to read back |
|---|---|---|
| one batch a sync | 0.73 s | 9.47 s |
| a batch for each group's appends, and one that closes the sync | 1.06 s | 1.22 s |

Many batches opened two holes. The engine checks the entries of the last batch only, so a power cut
could tear an earlier one unnoticed: `log/tail.rs` checks the whole last sync before the engine
opens. And the engine acts on an unsynced batch at once, so a purge could delete files on the
strength of a truncation that is then lost: only pure appends go ahead of the closing batch.

## Leaders that should not lead

Runs on real machines found two faults that the simulator had passed, because it asks for recovery
only once faults stop. One full disk among five nodes stopped all epochs for as long as it was full,
since the node kept its leaderships and refused their writes. And a leader with a damaged segment
sent the same checkpoint 224 times to an empty follower, while the third replica was sound. Both now
hand over. A damaged replica is not emptied at that point: with another already empty, that would
be a second forgetful disk.

## The last byte

Regions refuse writes while a tenth of a small disk is still free, and we thought that slack enough. But
flushes go on, and need room before the log gives any back. In one run of the full-disk test they took
the last byte on two nodes. Their logs could not record what had been flushed, so no file was freed, and
the cluster had no leader for as long as we watched.

Stopping flushes early would keep the very log files that they free. Instead a node whose disk is
filling sets a file aside, and deletes it when a write to the log finds no room. We did not catch the
same state again to see it recover.

The same test still failed about one run in forty, when flushes exhausted the disks before its `DROP`. The meta group
took the drop, but each region then refused the few bytes that fence the table, so the client got `40003`.
Regions now take such bookkeeping however full they are, and a drop of many tables is fenced ten at a time to stay that small.

## A node that keeps restarting

In [a rolling restart](assumptions.md#the-log-library) that came round every 40 s, a node's log grew to
8 GiB. Regions and partitions checkpoint by size or after a minute, and the minute began anew at each start.

| option | verdict |
|---|---|
| Count the minute from the manifest's modification time | Not built. Groups would checkpoint in different lives. But after a start the log does not know where entries lie, and gives up files only when nearly all groups have dropped all that they had, in that one life. |
| Flush each region soon after a start | Not built. It encodes rows while the node is catching up, makes small segments, and puts a follower out of step with its leader's shipments. Partitions would need a rule of their own. |
| **Each replica saves a checkpoint once it has replayed its log** | Chosen. It is one rule for all three kinds of machine, the simulator runs it, and a region only copies its tail to a file. A node saves one at a time. |

Two development builds ran side by side on a shared 32-core machine, with their folders in memory. Both
runs were valid, with 46 restarts each:

```sh
tidemark bench --profile small --fault rolling-restart --nodes 5 --regions 90 --leader-moves 300 \
  --rate 250000 --seconds 300 --views work_by_state --analysts 0 --memory 2GiB
```

| | before | after |
|---|---|---|
| The largest log after 1, 3 and 5 minutes | 119, 359 and 598 MiB | 65, 68 and 45 MiB |
| CPU-seconds for a million rows | 3.61 | 3.68 |
| Write acknowledged, p99 | 47 ms | 47 ms |
| Freshness of the one dashboard, p99 and worst | 0.42 and 1.22 s | 1.22 and 1.23 s |

That p99 rests on about three samples. The cost of a restart under the `dense` load was not compared.

Reading for this showed a race. A checkpoint that was still being saved when its replica was deleted made
the replica's folder again, and the next start could open that in place of its successor's. Only opening
a region makes its folder now.

## Not done

- Only regions' checkpoints are [paced](ingest-cost.md#stalls). Those of view state are limited in number alone.
- The log that is kept for a dead follower is counted from the keeper's own start.
