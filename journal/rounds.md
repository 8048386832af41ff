# What an epoch costs whatever its rows

## The problem

At ten epochs a second, each millisecond of CPU that an epoch takes beyond its rows is 3.3 ns a row at 3,000,000 rows/s.
The aim was 50 ms. It was about 160, and **the aim was not reached.**

The load for this page is `tidemark bench --profile small --rate 2000 --epoch-interval 100ms --no-readers`: 150 views,
three nodes, 12 partitions and 220 rows an epoch. *Empty* epochs are those of `--linger`. The machine has 32 cores, and was
shared at a load average of 25 to 110. **One binary took 2.09 cores in one run and 2.64 in another,** and its epochs 24 and 59 ms.
So only neighbouring runs are compared, and counts are trusted over times.

## Each step beside its floor

This is the start, `6c2f389`, in its quietest run. CPU is of all three nodes. It is split by a profile, and scaled to the kernel's total.

| step | ms of latency | ms of CPU | floor, ms of CPU | the floor is |
|---|---|---|---|---|
| Reading and combining | 2.7 | 4 | 1 | |
| Seven stages' tasks | 11.9 | 82 | 6 | 3,000 tasks at 2 µs |
| Reports, and sealing the changes | with the tasks | 6 | 1 | |
| Calls, exchanges and waking threads | 3.8 | 24 | 5 | 90 packets at 40 µs, and 21 wake-ups at 60 |
| Applying and merging 65 small layers, 36 times | 3.4, for staging | 38 | 3 | A microsecond a layer |
| The two meta records | 2.5, for the second | 3 | 1 | Six syncs |

The rest of the 209 ms is the writes, and Raft and the log, which serve writes and epochs together.

**The cost follows the partitions.** With 12, 6 and 3 of them, the same load took 2.09, 1.66 and 1.30 cores: 8.5 ms an epoch for
each. A task with a few rows takes about 25 µs, spread evenly over Arrow's arrays, groupers and look-ups in layers that are not in cache.
No function of ours has 2% of the profile. Fewer partitions would gain more than all that follows, but a cluster keeps its number for good.

## The rounds

| change | what it gains by itself |
|---|---|
| `Own` goes out with `Read` if every reader is an owner. Such a reader is never replaced, so the list of tasks is already final. | Three calls fewer, and three hops off the path |
| A stage does not wait for its Ends to be acknowledged | A hop in each of six exchanges |
| That acknowledgement rides on the next packet back | 30 of the stages' 72 packets |
| The last stage and `finish` share a thread. A stage that took under 1 ms last time runs its partitions on one. | From 96 hand-overs to between 30 and 84 |
| Above six owners, one *forwards* parcels of up to 16 KiB. Its End says who sends larger ones directly. | Among 24 owners, 46 channels a stage where there were 552. It adds a hop, or three for a large parcel. |
| Above six nodes, squads form while rows are few | Among 24 nodes, 4 readers and about 110 channels where there were 24 and 552 |
| Views' reports are added up before they are committed | 150 in a commit where there were 1,800. Applying one took 1.7 ms on three replicas, and is now under the profile's 0.9. |
| A `now()` filter's bounds are compiled once for a node and a time | From 6.8 sampled ms to 4.1, the second on a busier machine |
| The exchange's timer sleeps while no channel is open | 20 wake-ups a second on each idle node |

The counts are from the code. Together, and with other work of the same hour:

| pairs of runs | context switches an epoch | ms of CPU an epoch | ms an epoch |
|---|---|---|---|
| Three nodes, empty | 537 to 361 | 60 to 46 | 35 to 32 |
| Three nodes, 220 rows | 612 to 540 | 187 to 182 | 59 to 61 |
| 12 nodes and 24 partitions, empty | about 2,100 to 890 | about 340 to 224 | 113 to 75 |

These count the threads that run epochs and upkeep. The last row's first run fell behind its interval, so it is divided by its own epochs.
Lengths are medians of a run's last 100 epochs, of which up to 40 in the empty runs had rows.
**With rows, the gain does not show through the noise,** since the tasks and the store are most of it.

A forwarder that predicts large stages from the last epoch would save the three hops. But a wrong prediction, as when a view is
created, would put every owner's parcels in one node's memory. Naming the large ones bounds that to 16 KiB a pair.

The simulator passed 4,100 fresh seeds along the way, 2,000 of them on the last form, and 200 of its roaming partitions. The history check held
on eight real nodes, which have squads and a forwarder, through 15 kills and pauses.

## Records

Epochs are listed for 11 minutes. With 12,000 regions, 6,600 records of 96 KB come to 630 MB on each replica of the meta group, and each of its checkpoints would encode them all.
A record now keeps only how far each region had advanced by the next epoch, at one width in bits. The newest 16, and one in 128, stay whole.
At 3 bits a region that is about 50 MB in all. This is arithmetic: no fleet has run it. A fixed width lets a write's
verdict be found without unpacking a record, and its price is that one hot region widens all.

## The store

**A queue's values are never merged.** [Deferred rows](deferral.md) are large values that are deleted seconds later. Their runs
are marked *transient*, and their layers wait until every value in the oldest eight is dead. This is one partition on one thread, for 600 epochs of 64 values
of 5 KB, each deleted within 120 epochs. It logs 183 MB.

| three runs each | upkeep, µs an epoch | history, MB | written, MB | reading one stripe, µs |
|---|---|---|---|---|
| Merged like any run | 2,319, 1,131, 1,057 | 316 | 285 | 102, 79, 98 |
| **Transient** | 218, 193, 179 | 184 | 75 to 116 | 220, 138, 129 |

A read now looks at 128 layers instead of 10. The owner marks the run, since guessing from the size of values would also give a table of large rows
256 layers without filters.

What is still written is the live queue, at each checkpoint. A checkpoint could name the log's entries instead, but a replica
would then open at a position where it has nothing to read. And those writes are not wasted: above 2 GiB a node, history that a checkpoint
has written leaves memory, for nothing.

**Writing the rest of the history there too was a mistake** (`25ff70a`), which no run of 30 s could show. From 40 s on, three nodes dirtied 200 MB
of pages a second. Nothing synced them, and at 11 GB the kernel wrote them all, at 1.7 GB/s, in front of the logs' syncs. In a run of 130 s the worst
freshness of each 13 s was 0.6 to 0.8 s before that and 8.2 s in it. On a quiet machine a run of 150 s had a p99 of 2.7 s. Syncing as it goes would
add a third to the disk's writes, for files that are deleted within a minute, so such history now stays in memory while the budget has room. The next run of 150 s had a p99 of 0.66 s.

Small layers were replayed from a real log: 150 epochs of one partition, at 20 KB each. Applying took 45 µs an epoch and upkeep 215, in cache,
and three times that in a running node. History grew by 72 KB an epoch, by estimate half of it the layers' own bookkeeping.

| tried | upkeep, µs an epoch, in two rounds | |
|---|---|---|
| As it was | 218, 246 | |
| No LZ4 under 2 KiB, and a merge's buffer sized at once | 212, 238; later 232, 214 | Kept, though within the noise |
| Also a sieve that takes along the small layers that its result would be merged with | 228, 196 | Removed |
| That, and sieving at 12 layers | 238, 170 | Removed: a quarter more layers to read |
| That, and always merging under 3 KiB instead of 8 | 170, 201 | Removed |

## Wrong guesses

- **Tasks without input would be the cost.** An empty epoch spends 7 ms on all 3,000. It is the tasks with two or three rows.
- **A pool would be cheaper than starting a stage's helper threads,** which took 1.3% of all CPU in `small`. Rayon's (`11c5483`) took 1.1% in
  `dense`, in threads that spin and yield before they sleep. It was taken out.

## Weighed, and not built

| idea | why not |
|---|---|
| One record that commits an epoch and begins the next | `Begin` comes before the pins, so it adds nothing to freshness unless epochs are back to back. It is about 1 ms of CPU. The record would fix the next epoch's time and catalog a period early. |
| One proposal for all of a node's partitions | Each has its own log, and whatever queues during a sync already shares the next. |
| Layers as slices of their entry | The copy is under 0.2 ns a byte into memory that is not fresh, and a slice would hold its whole frame. |
| A lease, so that reads need not confirm the current epoch | About 3 ms an epoch for 150 dashboards, by estimate, and safety would rest on a clock. |
| Skipping a stage in which nobody sends | Only every owner's End can show that. |

## What is left

Running a node's partitions as one, so that each task runs three times an epoch and not twelve, and each replica keeps a quarter of the layers.
By the figures above it would save about 75 ms.
