# Costs that followed a cluster's age

[Reading old views](view-reads.md) has its own entry. Figures are single runs on a busy 32-core machine.

## Copying a replica

A transfer that broke off started again from nothing. So did one whose group logged over 1 GiB meanwhile, which for a large and busy region is every one.

We could have kept the log for as long as a transfer runs. But all groups share one log, so one slow copy would pin every group's files, and a broken
transfer would still start over. Instead the receiver asks its machine which of the offered files it knows by their contents, and links those. Each transfer is then
of what was written during the last. A segment is known by the hash of its description, which has all its checksums. A file of view state is known by its random name.

| an emptied replica of one region, killed at 70% of its copy | written after the restart | ready after |
|---|---|---|
| 367 MiB, before | 366 MiB | 6.8 s |
| 367 MiB, now | 122 MiB | 2.9 s |
| 1,468 MiB, now | 500 MiB | 10.1 s |

A replica that had been away while its region grew to 734 MiB found 122 MiB of that among its own files.

- A linked file of the replica's own is not checked again, or each round would read the whole region. The scrub covers it as before.
- If a checkpoint with reused files turns out damaged, the leader is not blamed. The next try reuses nothing, and tells.
- Replicas of a slow region cut their segments at different places, and so share none. Matching them by positions would have to know which deletions each has purged. Not built.

That a copy ends under full load follows from the above, and has not been seen at a size where the log moves on by 1 GiB.

## Lists of segments

Each scan, and each round of upkeep several times a second, visited every segment. Now a list is summed up in shelves of 64 when it changes.
`cargo test --lib costs_by_the_number -- --ignored --nocapture` gave these, in a development build:

| segments in one region | 1,250 | 12,500 | 150,000 |
|---|---|---|---|
| Finding the newest 60 | 13 µs | 14 µs | 52 µs |
| A round of upkeep with nothing to do | 1 µs | 3 µs | 26 µs |
| A round after a change, with its checkpoint | 15 ms | 116 ms | 1,553 ms |

The last is not flat: a checkpoint still writes the whole manifest. With 60 regions of 2,500 that each flush once a minute, that comes to about 3% of a core.
A file for each full shelf would end it, and would change the stored form.

## Strays

A region was taken off the list of those with strays only if the whole stream had had none since the move read it. So one steady writer kept every region listed.
An epoch for each region would make each record of a large cluster several times as large. Two sets of bits, for the last two periods of 32 epochs, say enough.

## Fills

A fill held back the time by which all regions expire and purge rows, and stopped all moves. Both were already guarded for the streams that it reads, so the wider guards are gone.
Corrections of those streams still wait.

## Spilling

A store that is short of memory went through every layer of its history in each round of upkeep, though most had long left memory. That was an eighth of the CPU
while history was loaded at `--memory 256MiB`. Such layers are now set aside. The gain was not timed.

## An aged cluster with little memory

`bench --profile aged` at 20,000 rows/s and `--memory 256MiB`, half of what its views are advised, peaked at 301 to 371 MiB on a machine with a load of 250.
We expected the indexes of the old state. A sampling allocator, on a run with 860 MB of state, found 195 MiB alive:

| what | MiB | why | now |
|---|---|---|---|
| Connections' tasks | 25 | The wrapper that cancels a task had room for its future twice, so each took 110 KiB. | The future is boxed first. |
| Layers' own structs | 26 | A weak pointer keeps its allocation, and the lists were swept only before they had to grow. No budget counts a dead layer. | A store that is short of memory sweeps whenever its lists have grown by a sixteenth. |

The program's pages took another 60 MiB, just under the quarter at which they are given back. Above seven eighths of the cap that is now an eighth.

The CPU went to dashboards, and not to epochs: reading views was half of it, and the clients' threads a fifth. With 30 days of history most dashboards get thousands of rows where a new cluster gives a few.
Page faults in those reads were 18% of all. A read decoded 4,096 groups at once, with every view's accumulators, into memory that a small node maps afresh each time. It now decodes a few hundred at a time in one buffer.

With all four changes, and 860 MB of state again, 153 MiB were alive. Connections' tasks had 8 and layers' structs 4. Reading views fell from 50% of the samples to 26%.
The changes were not measured apart. Each row below is one run of 40 s, and the machine gave each node under two cores:

| build | state, MB | `--memory` | load | peak, MiB | CPU-s for a million rows | freshness p99 | valid |
|---|---|---|---|---|---|---|---|
| Before | 860 | 256 | 250 | 325 | 280 | 28.8 s | no |
| Now | 850 | 256 | 210 | 300 | 253 | 8.1 s | no |
| Now | 1,090 | 256 | 180 | 292 | 267 | 15.9 s | no |
| Now | 1,080 | 512 | 200 | 404 | 242 | 15.8 s | no |
| Now, a new cluster | 100 | 256 | 115 | 245 | 169 | 1.7 s | yes |

The first two had the sampling allocator in one node, whose peak is left out. No answer was wrong. **The cap of 256 MiB is still passed,** and a new cluster leaves only 11 MiB of it.
About 60 MiB lie free inside the allocator's two arenas. Whether the run is valid on a quiet machine is not known: the one try there ran out of time while it built.

A later release build, on eight cores at a load of about 100, was valid with a p99 of 1.6 s, and peaked at 267 MiB. View state took 52 MiB of a budget of 36.
Earlier in that run, 27 MiB were the structs and indexes of 66,000 layers of history that had already left memory. Nothing can free those, and they follow the rate of epochs.
A step that keeps only its layers' places in the log would end that. It is not built.

## Many views

A new view is planned with its whole cohort, and the node then lowers the old cohort once and the new one twice. Most of that was compiling the same expressions, each
against a schema of all the shared aggregate's hundreds of columns. A graph now compiles its maps once, and each expression sees only its own columns.

| Halvard's views, and then again under other names | 1 to 50 | 101 to 150 | 251 to 300 | all 300 |
|---|---|---|---|---|
| One node's CPU for each, before | 37 ms | 113 ms | 167 ms | 59 s of waiting |
| Now | 33 ms | 78 ms | 138 ms | 47 s |

The cost still grows with the number of views. To make it flat, a plan would have to be made of cohorts' own plans, and a cohort that takes new views would have to be capped. A cap would leave
the views of a new cluster unshared until a merge, just as its load begins.
