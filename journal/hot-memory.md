# Memory that is already warm

## The problem

In a profile of `dense`, 11% of all samples were page faults and about 6% the allocator's own code. Both belong to no step, and
fall on all. And `scripts/compare-clickhouse` writes by Flight SQL, whose `client` threads took 480 ns a row where `COPY`'s
[batch thread](write-batching.md#wait-once) takes about 200.

**All figures here are from a 32-core machine at a load average of 45 to 160, with a disk that others wrote to.** Each comparison is of
clusters that ran side by side for 25 or 30 s, once unless it says otherwise. Most with views fell behind, so trust resident memory and shares of a profile
over times. None of this has been measured on a quiet machine by itself.

## The blocks that were freed last

Half of the allocator's samples were in the function that takes a block off a page's free list. mimalloc uses up that list before
it takes back what was freed meanwhile, so a short-lived buffer gets another block each time, and that block is not in the cache. Each thread now keeps the
last few blocks of each size up to 80 KiB, and hands those out first.

| `dense` at a third of its rate | allocator's samples | of all but faults |
|---|---|---|
| mimalloc alone | 715 of 6,508 | 11.0% |
| **With the last blocks kept** | 524 of 7,717 | 6.8% |

The total CPU of that pair did not show it (3.40 against 3.66 s for a million rows): faults were 42% of both, and the second ran 15 epochs to
the first's 12. [An earlier try](ingest-cost.md#what-did-not-help), on writes alone, took a quarter off the allocator and was dropped for the same reason.
A node of under 8 GiB keeps [only small ones](small-loads.md#kept-blocks-for-nodes-of-moderate-size), and one of under 2 GiB none.

## Each thread's pages

Faults were charged to whatever touched a page first, which pointed at segments and aggregates. By their innermost function, though, 70% were
mimalloc starting another page for a class of sizes. For blocks of 10 to 80 KiB such a page is 512 KiB, each of some 170 threads has one for each of
twelve classes, and huge pages make all of that resident. [Larger blocks](memory.md#the-allocator) went to the system's allocator for the same
reason. Now these do too, behind the kept blocks, so that few of them take an arena's lock.

| `dense` at a fifth of its rate, for 30 s | largest node, MiB | of which view state and tails | faults | allocator |
|---|---|---|---|---|
| The system's allocator from 80 KiB | 2,278 | about 600 | 3,157 of 8,281 samples | 304 |
| **From 10 KiB** | 1,706 | about 700 | 1,250 of 8,225 | 435 |

With rows alone, by Flight, a node took 650 MiB where it had taken 1,060, with the next change in too. Waiting for an arena's lock was 8 samples of 9,400.
Six arenas in place of 16 made no difference that showed.

## Flight in batches

A Flight socket now moves to the batch thread by the same rule as one that sends `COPY`. Tonic's server spawns a socket's task where nobody
can move it, so we drive HTTP/2 ourselves, and Tonic keeps the gRPC. What went with its server is the header `grpc-timeout`. gRPC's clients
cancel a call themselves when its deadline passes.

Three pairs, of `a233402` and of a build with all of this page. They took rows alone, by Flight, at half the rate and so in as many writes:

| | before | after |
|---|---|---|
| Clients' threads, ms a second | 1,196, not sampled, 1,167 | 646, 617, 592 |
| All threads, s for a million rows | 1.11, 1.20, 1.06 | 0.88, 0.89, 0.79 |
| The allocator's samples | 708, not sampled, 710 | 320, 282, 294 |
| Largest node, MiB | 694, 697, 708 | 581, 598, 568 |
| A write's median; its p99, ms | 26, 21, 24; 328, 40, 39 | 25, 20, 22; 229, 59, 39 |

Batching was not measured apart from the allocator's changes. The batch thread judges its load by the wall clock,
so where the machine was starved it turned most sockets away, and a pair that differed by this change and the last section's gave only 898 against 806 ms.

A socket that left as the last of a batch could wait a second for its next bytes, since the thread then stops looking at sockets, and only a call's task
knew of the move. We found that by reading. A move now wakes the socket's task. Sixty ADBC connections that mixed small ingests,
large ones and queries went in and out of the batch together, and all their 24,058,800 rows were counted.

## History

History that a checkpoint has written left memory once view state passed 2 GiB. That is now 512 MiB. Nothing more is written for it, and a read of
an old epoch goes to the file. No run here was long enough to show its gain, which is at most 1.5 GiB a node.

## Not built

The aims were 300 ns a row for writes and 60 for the store. **Both are missed,** and the store's CPU is as it was. Shares of a profile of `dense` by `COPY`, from before these changes:

| | share | what could be had, by estimate |
|---|---|---|
| Merging view state, on three replicas | 8% | Most of two thirds, if one replica merged and shipped the result. Other tiers or sieves only move the cost to look-ups. |
| Checkpoints, spilling and applying | 3% | |
| The `raft` threads, without that applying | 6% | Flat: a third of it is sockets, and a ninth waiting for them. |
| Segments | 7% | A third of it is fresh page cache, on all three replicas, while analysts scan. Without analysts they are written directly. |
| The batch thread | 5% | Decoding is a quarter and encoding a tenth. Parsing is 4% of it. |
| The log | 3% | |

The logs took 290 MB a second on three nodes, in a run whose epochs were over a second long. Rows are 100 of that, and by arithmetic the queue of deferred rows is 120.
Checkpoints write nearly all of that queue again. They could leave it out only by keeping a minute of it in memory, which is 2.4 GB a node.

## Which allocator a node uses

With 8 GiB of `--memory` or more, a node uses mimalloc, and the system's allocator for blocks of 10 to
512 KiB. Each thread keeps up to 2 MiB of the blocks that it freed last. The node keeps freed memory until it passes two thirds of its cap. With less, it uses only the system's,
which is slower but tighter, and turns off huge pages. `TIDEMARK_ALLOCATOR=system`, `cached`, `mimalloc` or `both` overrides that.
[Operations](../docs/memory.md) says how memory is shared out.
