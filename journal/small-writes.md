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
