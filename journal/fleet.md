# Six hundred nodes

Each node of the fleet sees only 5,000 rows a second, so what can break is coordination. Current
figures are in [docs/fleet.md](../docs/fleet.md). Those here are single runs, on virtual machines whose
network is a tunnel in user space.

## What grew with the square

We counted these from the code before any large run, and fixed them first.

| work | at 600 nodes | what we do instead |
|---|---|---|
| Every node sends to every owner. | 28,800 channels an epoch | Squads, below |
| Every node fetches each epoch's record of 12,000 pins from the coordinator. | Measured later: 10.7 MB/s in all, against 1.8 | A node asks a relay among its neighbours. |
| Every change of placement sends the topology of 124 kB to every node. | 74 MB a change | The same relays |
| Each heartbeat looks at all nodes, to list those that are down. | 1.8 million look-ups a second | The list is kept for 60 ms, and reports slow to two a second. |
| The healer compares every replica with every node, under the roster's lock. | 43 million comparisons a second | It looks at each zone's emptiest nodes, and once at groups that are alike, off the lock. |

We had meant to send records as differences. That would have halved the bytes and left the square.
Relays needed no new format, and serve catalogs and topologies as well.

## Fan-in, both ways

**Direct:** every node combines its own rows and sends to every owner. This is `49ccb4c`, and it is
still what a cluster of up to 48 nodes does. **Squads** (`f71f693`): about 25 nodes pass their writes,
still encoded, to one reader, which combines them all at once.

We first thought of a tree that merges partial results. But 5,000 rows hardly combine, and a merging
level would have needed new operators. Passing the logged bytes on needs none. A node with more than
2 MiB of rows still combines its own.

Full load on 150 machines, with the threshold raised for the direct run, which also turns relays off:

| | direct, 45 s | squads, 500 s with faults |
|---|---|---|
| Epoch, p50 | 631 ms | 564 ms |
| Write acknowledged, p99 | 111 ms | 52 ms |
| All nodes' CPU | 115 cores | 114 cores |
| The coordinator's CPU | 0.55 cores | 0.34 cores |
| The coordinator sends | 10.7 MB/s | 1.8 MB/s |
| Connections of the busiest node | 3,772 | 1,228 |

**Our guess was wrong: direct fan-in works at 600 nodes**, with a p99 freshness of 1.74 s. The runs
differ in length, and short ones have more connections open from the set-up, so only the coordinator's
rows are a clear gain. We kept squads for those, which would be over ten times worse at 2,000 nodes
with regions in proportion, and for a benefit that we had not planned. Any replica can pin a region,
so a reader simply races a late source against the next replica after 150 ms. Directly, a frozen node
costs every epoch 1.5 s until it counts as down.

The extra hop had a price that the simulator found. With a tiny window each parcel cost a round trip,
now twice, and a `FLUSH` never got through. Small parcels now share a block.

## Fewer owners are faster

We began with 48 partitions, on 48 nodes. With the 150 views an *empty* epoch took 330 ms on one busy
machine, against about 30 ms with 12 partitions: seven stages, each all to all. Every dashboard also
reads from every partition. But fewer owners have more to compute, and more bytes to stage on one link.
On 21 overloaded machines 12 and 24 were alike (2.4 and 2.8 s an epoch). The default is now at most 24.

At full load an owner still waits for its peers for half of its 300 ms. Sending the small later stages
through one hub would cut the messages from the square of the owners to twice their number. We did not
build it.

## Where the bottleneck went

1. **Threads.** A starting node opened its 60 replicas at once, each on a thread. 600 nodes on one
   machine asked for more than the kernel's 32,768. Now four open at a time.
2. **Seeds.** `up` names every node as a seed, and each asked them all: 2,400 sockets a node.
3. **Overload fed itself.** With 25 nodes to a core, reports came late, timed out after 0.7 s and were
   sent again, each with a new connection to ask around. Live nodes counted as down, and no attempt
   succeeded for 30 s. Patience now grows with the silence, at both ends. When most nodes are late, the
   fault is taken to be the coordinator's.
4. **Planning.** Each new view had all 600 nodes plan it, to fill it from no rows.
5. **The machines.** Four nodes on two cores were 80% busy with 320 writes a second, and epochs took
   2.5 s. A write took 5 ms of CPU there, with the tunnel and the kernel's disk work, and nine packets.
   We suspected page faults and tried the other allocator, which changed nothing. On four cores the full
   fleet was valid at the first try.

A row still costs about twenty times what it does in `dense`, because a write has 62 rows and not 1,250.

## Faults

The first run with faults gave these worst freshnesses. They are from one share's dashboards, since the
whole report was lost, which gave a maximum of 17.1 s.

| fault | coordinator's machine | an owner's |
|---|---|---|
| Killed | 3.8 s | 2.4 s |
| Frozen | 3.5 s | 3.3 s |
| Cut off | 4.2 s, and **7.0 s half a minute later** | 3.3 s |
| Ten times slower | **12.5 s** | 8.3 s |
| A zone cut off | 6.0 s, and **7.6 s when it came back** | |

**Healing was worse than the fault.** A call that was given up left its connection unwatched, so it
lived through the partition with TCP backing off. Its next use, long after the network was whole,
failed as silent and cost an attempt, one connection at a time. A connection is now watched until it
is answered, whoever still cares.

**A slow node is worse than a dead one**, because it answers every ping. Owners and readers report the
time of their own work, without their waits, and one that takes far longer than the median is told to
hand over its leaderships for two minutes. The first version waited for three slow epochs, relieved one
node of the four on the machine, and kept its list on the coordinator. When the slow node was the
coordinator, its successor gave that machine's nodes a reader's work at once. Now the whole host rests,
says so in its reports, and in a large cluster one grossly late epoch is enough.

With both changes the slow machines gave 8.0 and 5.6 s, and the coordinator's return from a partition
gave 2.4 s. The zone's return still gave 8.6 s, so stuck calls were not the whole cause. No attempt
failed now, but two epochs each waited 3.5 s for a reader. We suspect connections whose *other* end is
backing off, and have not shown it. The kernel now drops a connection whose bytes go unacknowledged for
5 s. With that, a zone of 30 nodes that came back to 60 others on six busy machines still cost one epoch
of 3.7 s, and 5.9 s of freshness. So that was not the cause, or not the only one.

A partition can also be heavy by itself, through a hot key. If it is slow on a second node too, nobody
more is blamed.

## The rolling restart found a bug in the log

Restarted nodes panicked minutes later, inside `raft-engine`, at a hole in a region's entries. With four
substations to a region on average, about one region in fifty has none, and only its elections are logged:

1. A purge rewrites its few entries into the engine's second queue.
2. The region checkpoints, and its log is truncated to nothing.
3. A later purge deletes the file that recorded the truncation.
4. A restart reads the rewritten entries back. We ignore them, since our own record says that the log
   is empty.
5. The next entry does not follow them, and the engine panics.

It takes an idle region beside a busy one, two purges, a restart and then a write, which no shorter test
had. The simulator has a log of its own. A test now takes these steps, and a replica drops such
entries when it opens ([assumptions](assumptions.md#the-log-library)).

Our script made it worse by restarting a node every 4 s without waiting for `/readyz`, so that groups
with a dead replica had another on probation, and waited as they must. We found no sign of lost data,
but the run's final check could not be made.

## A fleet with no slack

To repeat the rolling restart cheaply, we put the 600 nodes on 40 machines instead of 150, with a
quarter as many writes, each four times as large. A rehearsal on six machines was 45 to 85% busy and
had a freshness of 2 s, and we guessed that fixed costs would thin out at full size. They did not, and
the scans grew with the rate: they took a core of each machine beside two for the rest. Some machines
were twice as slow as others, and those had no idle time. The run says little about freshness, but
overload found four things.

**A new coordinator could stay down for good.** Twenty seconds after the last restart, epochs stopped
until the load ended, 200 s later. Writes went on, and the fleet's CPU fell by half, but the
coordinator's rose from 0.35 cores to 1.1 while it sent almost nothing. We lost the logs of that time. We
suspected in turn the healer, topologies sent to nodes that had given up, and a lead that bounced between
two resting nodes. Slowing only the leader did not reproduce it, since another voter took over.

Slowing all three voters did, among 597 nodes, and the leader was still stuck 110 s after we let it run
again. A profile had half of its time in P-384. Every node dials a new leader at once. The throwaway
certificate used `rcgen`'s default curve, which `ring` has no fast code for. We had met that default
with [clients' certificates](encryption.md), and not looked at this one. A dialer gives up after 1.75 s
and dials again, but its first hello stayed in the queue and was still answered. Once that queue was
longer than 1.75 s, all of the leader's work went to dialers that had left.

The curve is now P-256, and a listener looks for the end of the stream before it signs. We first
asked Tokio whether the socket was closed, but it takes a newly accepted one to be simply readable, so we
peek. On one idle cluster, we stopped the three voters for 4 s, and then let them run for 5% of the time
for 10 s and 20% for 40 s:

| voters | first answer to a read | epochs in those 54 s |
|---|---|---|
| before | none until they ran freely | none seen |
| after | at 15 s | 34, one a second from then on |

That is one trial each, and we did not try the two changes apart. That this also stopped the large
run is an inference from the same signs.

**A node that was asked to stop failed the running attempt.** It handed over its leaderships and left,
though it still owned a partition. Nine attempts failed so in the first 36 restarts, which were of nodes
that held partitions. It now waits, within the same 3 s, until the coordinator knows and its own part is done.
In a minute of `dense` on five nodes under a rolling restart, epochs then had 1 retry and not 5. The p99
freshness was 2.0 to 2.1 s both ways, so this saves work and has not been seen to save time.

**A scan that outlived its replica's move logged the files as damaged.** The node logs damage now, as
only it knows that a replica has gone.

**The benchmark called the run valid**, because freshness had come back once in the last quarter. A
backlog of over 30 s at the end now makes a run invalid.

Our script was wrong again, too. It took a probe that timed out for a node that had restarted, so at
times several restarts overlapped. And it started two nodes while their old processes, stuck in a
sync, still held their folders, so those stayed down and were replaced.

## The slowest owner

In the first full run with deferred rows, the median epoch took 337 ms and one owner computed for 134 of them. It was the last in 106 of 136 epochs,
since its machine was 1.7 times as slow as its peers'. That is far from a straggler, and resting its machine would move hundreds of leaders.
Among 24 owners some machine is always like that.

Any replica can own a partition, so a slow one's partition now tries the next. A partition with a hot key tries all three, and stays on the best.
In the second run the slowest owner's mean was 94 ms before the first moves, and mostly 60 to 75 after them, beside a median of about 47.
That run had other machines and a faster first stage, so its median epoch of 237 ms is not this change's alone. Readers could be chosen in the same way, and are not.

A few epochs spent 280 to 340 ms on sending, which looks like one lost packet and the kernel's 200 ms. Connections now ask for 50 ms.
One epoch of the second run still took 356 ms there, so no gain is shown.

**The first 30 s of the first run were the clients' own.** A few slow writes made the default clients open more connections, those logins timed out, and
freshness rose to 29 s with epochs as usual. With `--failover quick`, and a cheaper key exchange, the worst of the first seconds was 1.9 s.

## Half an hour at full size

[The manual](earlier-figures.md#600-nodes) has the run. The bar was every fault under 10 s, a healthy p99 under 1 s and 70 cores. It met the first two, and **missed the third.**

| full size, single runs on different machines | 0.1.0 | deferred rows | periods of 96 ms | the long run, with 64 ms |
|---|---|---|---|---|
| Cores | 135 | 113 | 85 | 91 |
| of which gateways, `raft` and `log` | 84 | 71 | 37 | 43 |
| scans | 26 | 16 | 24 | 21 |
| Healthy freshness p99 | 2.86 s | mostly 0.7 to 1.3 s in the worst of each second | 0.95 s | 0.82 s |

The middle two count cores over 30 s, which hold only some twenty scans. The third run's mean was about 80.

**What 70 cores would take.** By our estimate scans cost 60 ns a row, over segments of 15,000 rows and a tail of 62-row writes, in a profile where no function has 4%.
Each of 600 nodes plans a scan eight times, and decodes and compares a time column that its bounds have mostly settled. We changed none of that. The writes'
remaining cost is mostly for each [period](small-writes.md#long-periods), and only clients that go to their leaders would remove the gateways' share.

**The coordinator's planned restart was the worst moment of the run,** at 5.3 s, and worse than its power cut. Writes for its successor waited up to 1.7 s
on the network, so that node was overloaded, perhaps by 600 nodes dialing it. After 3 s it judged itself to limp and handed the lead back to the restarted node,
whose first epoch took 1.3 s. Keeping connections to all three voters, and not judging a new coordinator, are the next steps. Neither is built.

**Limping was called once in the healthy ten minutes,** and twice during the set-up, with no fault of ours. The first cost a worst freshness of 1.9 s. We do not know whether those machines were slow.
**A lossy link is still not seen to limp,** and it held single epochs for 3 s.

## Placement

Groups take neighbours on a ring, so a node had four peers, and now has [two](small-writes.md#placement). Healing used to undo that: each lost
replica went to the emptiest node anywhere. A move now prefers nodes that are peers already once a
node has twelve, and a node that returns takes its groups back from the fullest. In the test, after four
hosts are lost and return and three are added, no node of 126 has more than 18.

With four nodes to a machine, spacing partitions evenly round the ring put them four to a machine, since
the ring passes each machine once a lap. A greedy choice left gaps and used 125 hosts where 147 were
free. Taking consecutive triples is simpler and exact.

## The limit of scaling out

From 6 machines to 48, the rate at an equal freshness grew eightfold, but the highest valid rate only
from 5 to 16 million rows a second. At 28 million epochs still took under 0.9 s and writes were
acknowledged in 168 ms at the 99th percentile, yet 1.7% of the rows were late. The hottest substation
has 2.6% of all rows, and its producer sends one write at a time to one region, so we take that to be
the limit. [A later test](small-writes.md#a-hot-producer) confirmed the producer, and cleared the region.
