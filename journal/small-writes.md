# What a large cluster costs outside its views

The full fleet spent 42 of its 135 cores on the `raft` threads, and 12 on the log. Its 48,000 writes a second have 62 rows
each, and a node leads 80 of them, which is 1.6 for each batch of 20 ms. Figures are single runs on virtual machines.

## The floor

A cold message costs about 65 µs at both ends together, and a sync 140.

| for one write | messages | syncs | µs |
|---|---|---|---|
| Gateway to leader and back. A client picks any node, so these share nothing. | 2 | | 130 |
| Replication, with 1.6 writes to a batch | 4 / 1.6 | 3 / 1.6 | 425 |
| Replication, with one leader for three nodes and so 4.8 writes to a batch | 4 / 4.8 | 3 / 4.8 | 140 |

So the floor of the `raft` and `log` threads is about 270 µs a write: 13 cores for the fleet, and 0.5 for `--scale 0.04`.
The client's own socket adds 0.3 there. Only clients that go to their leader could get far below that.

## Placement

Cores under the `fleet` profile at a tenth of its size, on 15 machines, with one build and the placement switched:

| placement | `raft` | `log` |
|---|---|---|
| A ring, in which a node has four peers | 4.29 | 1.36 |
| Closed triples, each node leading a third | 4.41 | 1.38 |
| **Closed triples with one leader each** | 3.13 | 1.09 |

With 24 nodes on one machine and one view, the two went from 2.23 and 2.17 cores to 1.81 and 1.80, and the median
write from 32 ms to 24.

**A wrong guess.** We expected triples alone to help, as two nodes' appends and answers could share frames. They gain
nothing: each of the three leaders has batches of its own, and an answer waits for no other message.

That is still 880 µs a write, over three times the floor. The machines' tunnel makes each packet dearer than the 65 µs,
and we did not separate that from the rest.

- **One leader only while traffic is light.** It reads its regions for each epoch and sends every row twice. So leaders are
  spread once a triple takes 2 MiB/s, and gathered again under 0.5. That is judged over a minute, so a heavy load that
  starts on a new cluster has 15 s or more with a third of the leaders.
- **Only from 12 nodes on.** A smaller cluster's nodes each have writes enough to batch.
- **The price.** A lost node is rebuilt from two peers and not four, and a scan can [trade work](query-balance.md) with only two.
  We did not measure either. A leader that drains has three times as many regions, so it hands them over eight times as fast.

## Long periods

With triples the full fleet took 113 cores: `client` 32, `raft` 29 and `log` 10 of them. So a write cost 680 µs in its gateway,
where one with twenty times the rows takes 230 in `dense`. The profiles were flat, with two thirds outside the kernel. A node that wakes
for one write finds its caches cold, so the cure is to wake less often.

Milliseconds of CPU a second for a machine of four nodes. These are means of 15 machines at a tenth of the load, with one view and no readers.
The last two rows are from other machines than the first two, and had fewer epochs.

| | gateway | `raft` | `log` | all three | write p50; p99, ms |
|---|---|---|---|---|---|
| Three waits | 230 | 226 | 77 | 533 | 24; 43 |
| Periods of 48 ms by each node's wall clock | 129 | 282 | 118 | 529 | 45; 82 |
| 48 ms by the coordinator's clock, with a linger of 8 ms at the leader alone | 127 | 155 | 46 | 328 | 48; 76 |
| The same with 96 ms | 86 | 107 | 21 | 214 | 72; 123 |

**Wall clocks were not good enough.** These machines' were up to 33 ms apart, so a leader got its writes one by one, and synced
more often than before. Each reply to a report now carries the coordinator's time, and a node keeps the estimate with the shortest round trip.
The last two rows also put a period's small appends in one write to the log, which we did not measure apart.

By those two rows a period costs a node 2.7 ms whatever it holds, and a write 330 µs more. At full size, 96 ms gave the three kinds of
thread 37 cores, and all threads about 80, with a write p99 of 129 ms. **We chose 64 ms,** the longest that leaves writes no slower than in 0.1.0.
No period that we would accept reaches 70 cores, and every one misses the aim of 60 ms for a write, which three waits nearly met.

| also tried | result |
|---|---|
| mimalloc, on every second machine of the full fleet | 111 cores against 115. Not worth its memory. |
| The program's code on huge pages, for three of each machine's four nodes | 4% off the gateway, and 8% with mimalloc on huge pages too. Not built. |

Three more costs showed in the profiles. Each was cut without a run of its own.

- **The scrub** was paced by bytes, and read each small segment in some fifteen pieces, past the page cache. We put that at a third of the `node` threads'
  time on a machine without view state, and it grows with the files. It now reads a small file at once, and counts it as 1 MiB.
- **Upkeep** looked at each of a node's 60 regions up to four times a second. In a large cluster it now leaves slow ones for 3 s.
- **Every handshake's key exchange was P-384,** the library's first choice, which we had missed when we changed the certificates' curve. It was
  two fifths of what a request for `/metrics` cost.

## Idle

Milliseconds of CPU a second for one node, among 60 that have the 150 views and no load:

| threads | before | after | what changed |
|---|---|---|---|
| `node` | 37.6 | 33.5 | Every node looked 50 times a second whether it was the coordinator, and searched all groups for its own at each report. Epochs got cheaper meanwhile, too. |
| `raft` and `log` | 9.7 | 8.2 | Two peers to exchange pulses with, not four. |
| The allocator's watcher | 1.4 | 0.2 | It looks as often as the node could reach its cap. |

The aim is 5 in all. Most of what is left is the empty epoch of each second, whose owners are 24 of these 60 nodes and
would be 24 of 600. The `raft` thread wakes 90 times a second for ticks, pulses and watchdogs. Slower ticks on an idle
node were not built: a failure would be found later just when load returns.

## A hot producer

[The limit of scaling out](fleet.md#the-limit-of-scaling-out) was put down to the hottest producer, or its region. Three
machines with a single region, and one view:

| producers | rows/s offered | saved |
|---|---|---|
| 1 | 400,000 | all |
| 1 | 730,000; 1,500,000 | 524,000; 530,000 |
| 16 | 730,000; 1,500,000 | all |
| 16 | 3,000,000 | 2,330,000 |

So it is the producer, and not the region. With 2.6% of all rows, it limits the cluster to 20 million a second, which lies
between the 16 that was valid and the 28 that was not. No node used half a core. A producer makes a write, sends it and
waits for it, one after the other: of 1.9 µs a row, the benchmark's own CPU is 0.46, and the busiest node's at most 0.85.
A producer that needs more must keep several writes under way. Parsing one `COPY` on several threads would gain under half.
