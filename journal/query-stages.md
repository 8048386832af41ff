# Stages and tasks

Figures are from release builds on one busy 32-core machine unless they say otherwise, so decisions rest
on CPU time. [The manual](../docs/performance.md) has the current ones. [Even work](query-balance.md) goes on
from here.

## The problem

The first engine had one kind of stage: a scan with broadcast joins, gathered on the gateway. Reading it
against the fleet's numbers showed five faults before anything was run. These are sums, not measurements.

| at 600 nodes and 12,000 regions | why |
|---|---|
| A lookup of one substation called every node | Nothing said where its rows were not. |
| A district's percentile sent about 11 million rows to the gateway | It had no first phase. |
| A scan opened 600 connections, and sent a broadcast down each | Gateways are chosen at random, so none is warm. |
| One silent node restarted the whole query | The gateway might already have used some of its rows. |
| Two large sides were joined on the gateway | There was no shuffle. |

## Hold each stage, do not pipeline

A pipelined shuffle starts all stages at once. It needs sizes before anything has run, a floor of
memory for every channel, and a restart when any part fails. We did not build it. Here a stage runs to
its end and its rows stay on their nodes, sorted into 256 buckets. Four things then come almost free:

- The next stage is planned from real sizes, down to each bucket's, which is how a hot key is seen.
- A join that does not fit is the same join in more shares, so DataFusion's hash join need not spill.
- A task reads only what is complete, so it can be run twice, and no task waits for another. That is
  also why a queue of tasks on each node cannot deadlock.
- A small result needs no channel: it is the call's reply.

We expected the barriers to cost against one DataFusion process, and hoped to stay within a quarter. On
TPC-H at scale 1 the times were indeed 2.65 against 2.28 s, with 10.4 against 16.3 CPU-seconds. At scale
10 they were 6.5 against 10.8 s. The gain is in the queries where a small side's keys thin a large one
(17: 0.14 against 0.95 s; 18: 0.42 against 1.34; 21: 0.35 against 1.48). We lose where there is nothing
to thin (1: 0.52 against 0.31), and where millions of wide rows are dealt out twice (9: 1.26 against
1.07). The two read different files, so not all of the difference is the planner's.

With `--memory 1GiB` the same queries took 82 CPU-seconds, and no node passed 196 MiB. So the shares
are cut more carefully than they need be. The time doubled; such a node scans on three threads.

## Keys go down before the other side is planned

Cutting from the leaves up would run the aggregate of query 17 over all of `lineitem` before the join
above it was seen. So a join cuts and runs its small side first, rewrites its other side's logical plan
with a condition on the key, and only then cuts that.

DataFusion's own rule for pushing filters would do the rewriting, but it inlines computed columns, and
we feared that it would move `1 / x` beside the `x <> 0` that guards it. Ours follows plain columns only.
The condition is applied to every row, and not only used to prune: a group that was half pruned could
fail a division that the whole group would not.

## Knowing where rows are not

| option | verdict |
|---|---|
| Ask every region's key filter | 12,000 questions for each lookup. |
| A set among the running totals of the meta group | They are sent "as of this epoch or later", which is wrong once compaction clears a region. |
| **A bitmap for each stream in the epoch's record** | Exact at every epoch, and empty when producers write under their keys. |

Readers decode every row anyway. They hash each run of equal keys once and stop at a region's first
stray. The same fact, when no region has strays, lets a join or a grouping on the key stay in the
regions, and lets a broadcast be cut down to the keys that each task can hold.

We assumed that a co-located join is always best. With TPC-H's rows at home, query 18 took 2.9
CPU-seconds at scale 1, against 0.9 with them scattered. The planner had kept a small side of 57 rows in
place, expecting the other side to stay at home too. That side was shuffled for another join, and without
those 57 keys all of `lineitem` was dealt out. Now a side stays only if everything below the other is
co-located or at least 32 times smaller, and the query takes 0.45.

## Relays that only relay

A tree that combines results would need a second phase for every operator at each level. What is dear on
the fleet is connections and copies of the request, and results are small after the first phase. So a
relay only calls its 48 nodes and returns their replies together. It is fixed by node id, so its
connections stay open, and it runs the gateway's own code for retries. A late relay is bypassed.

In a run of 60 s on separate machines at 3 million rows a second, the p95 was 112 ms for lookups, 409 ms
for district queries and 598 ms for scans. We did not run it without relays.

## Percentiles in two phases

A sketch would be small but not exact. Each task instead groups by the value too, and sends it once with
its count. Measurements have few distinct values, so that is small; at worst it doubles the bytes.

## What a scan costs

Grouping 81 million rows by an `int` and a `smallint` took 40 ns a row, and DataFusion's table of
several columns was about 30% of the profile. Packing such keys into one word, with some savings in the
tail's probes, made it 32 ns; the machine was also less busy. In query 1, a third of the profile was our
checked decimal arithmetic, which aligned scales in 256 bits. It now tries 64 first.

## What the tests found and missed

- Random queries found one wrong answer, at the 91st seed. A sort for the gateway's merge made a task run
  all its shares as one plan, and two stripes of a hot bucket then each brought the other side's rows.
  Such a join is now held before it is sorted, and a task refuses to bind stripes together.
- They missed that rows without columns take no bytes, and so always "fit in the reply", even of a
  holding that has none. `count(*)` over a large union would have lost them. We found it by reading.
- The first test that killed a node during each query passed 22 of 22 and proved little: a gateway avoids
  a lost node for 10 s, so most victims can have had no task. It now waits that out, and still passes.
- Their one other difference was the reference's fault: DataFusion does not sort by a column that a
  filter made constant, even after an outer join has padded it with NULLs.
- Query 11 was "wrong" now and then at scale 10. Two pairs of its rows tie.

## Not built

- Statistics of columns. The guesses ordered TPC-H well enough; correlated filters will mislead them.
- Reading a filter's columns first and the others only for the rows that pass.
- Rerunning only the lost part of a held stage. The whole query starts again.
- `INSERT ... SELECT` on the nodes. A write is atomic because it is one entry of one region's log, and
  several regions' writes would need a commit of their own.

## Sockets of a shuffle

Every worker fetches from every holder, over three connections, and each stage drew other workers. A join on 528 nodes left 322,000 sockets. Now a query keeps to the same
workers, 32 unless each would get over 1 GiB, and a fetch's call shares the connection of its pulls. The three changes were not measured apart.

| 150 nodes with 8 MB each, two runs | sockets | seconds | CPU-s |
|---|---|---|---|
| Before | 81,000; 79,500 | 4.3; 3.6 | 75; 71 |
| Now | 27,500; 27,700 | 4.2; 4.1 | 67; 65 |

One run on 100 nodes had half the sockets, but took 3.8 s against 1.8, for the same CPU. On separate machines a join of 3 to 250 GB now has fewer workers, which we did not time.
Other queries still draw other workers, so that none is always busy, and their connections last for two minutes. A large broadcast still has every task fetch from every holder.
