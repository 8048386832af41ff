# Keeping a node within `--memory`

Every figure is from one run of the dev profile, with three nodes on one 32-core machine at a load of
40 to 80. Times and CPU are only good for comparing runs that were made side by side, as the second
and third, and the fourth and fifth, of the first table were.

## The problem

Each use of memory had a budget, and the budgets came to 75% of the cap. Yet the `small` benchmark at
`--memory 512MiB` peaked at 865 MiB.

The list of suspects was long: an epoch's width, reader threads, stacks, the log's caches, merge
buffers, indexes. So before touching any, a throwaway sampling profiler went in front of the allocator,
and logged live bytes beside resident ones. **At 839 MiB resident, at most 169 MiB were live.** None of
the suspects mattered yet.

## The allocator

`small` at 512MiB for 20 s, the largest node's peak. Live bytes peaked at 155 to 203 MiB in each.

| allocator | threads | peak (MiB) | CPU (s per million rows) |
|---|---|---|---|
| mimalloc 3.3, purge after 10 ms (a 40 s run) | 143 | 839 | |
| the same, on 4 cores | 67 | 784 | 58 |
| mimalloc, purge at once, collect every 100 calls, keep no full pages, reclaim on free | 143 | 578 | 66 |
| glibc, 2 arenas, mapping from 1 MiB | 145 | 346 | 67 |
| glibc, 4 arenas, mapping from 128 KiB | 143 | 315 | 73 |

The first guess was per-thread heaps, and fewer threads changed almost nothing. The likely cause is that
mimalloc gives each size class pages of its own, of up to 4 MiB, and that long-lived layers and parts
pin pages that an epoch's short-lived buffers have dirtied. That was not confirmed. jemalloc was not tried.

`dense` at 4GiB for 25 s, beyond what the nodes could carry, side by side:

| allocator | peak (MiB) | CPU (s per million rows) |
|---|---|---|
| mimalloc, purge after 10 s | 3,821 | 3.92 |
| glibc, 32 arenas, mapping from 1 MiB | 2,756 | 4.11 |

So the binary has both, and a node below 8 GiB starts itself again with glibc's. The line was first at
4 GiB, which the table shows to be too close. Above two thirds of the cap, a thread calls `malloc_trim`.

The likely cause was later confirmed, on large nodes, where fresh pages were a fifth of the first minute's CPU.
Release builds under `dense`, the largest node's resident MiB at the fourth epoch and about 10 s later, single runs:

| allocator | at first | later |
|---|---|---|
| mimalloc | 2,468 | 3,778 |
| mimalloc compiled without its 4 MiB pages | 1,307 | 2,127 |
| glibc alone, with somewhat more user time | 1,327 | 2,126 |
| **mimalloc, and glibc for blocks of 80 to 512 KiB** (after 8 s) | 1,520 | 2,238 |

Each of 170 threads keeps such a page for each class of those sizes. The crate has no switch for that, and
`CFLAGS` would reach every C dependency and be lost on whoever sets their own, so the sizes are routed instead.

## Then the real bytes

| what | how it showed | bound |
|---|---|---|
| An epoch's width | 192 MiB of compressed rows a node, whatever the cap | 1/256 of the cap, and a reader thread for each 256 MiB |
| The program and the epoch had no share | 60 to 120 MiB before any load. The dataflow had 146 of 244 live MiB in `small`, and 314 of 601 in `dense`. | Half of the cap, up to 512 MiB, is set aside before the budgets |
| The log's queues | 768, 512 and 128 MiB, by reading | They follow the cap |
| A follower that catches up | By reading: only leaders asked whether tails were full | It drops appends while a budget is a quarter over |
| `raft-engine` keeps the last batch that each thread read | 123 of 606 live MiB in `dense` | Batches of 1 MiB. After: 3 MiB in `dense`, 14 in `small` |
| View state waited behind flushes, and merged before it spilled | 181 MiB live, with a budget of 61 | Workers of its own, and it spills first. After: 53 MiB |
| A write was held twice while it waited | By reading | Dropped once it is cut into entries |
| Rows that compress to nothing | By reading: 9 MB could decode to 2 GiB in one batch, and fail every attempt | Batches and pins count decoded bytes too |
| Keyed rows, which an epoch holds whole | By reading | Their writer reserves their decoded size, and gets `53200` |

A follower that refuses entries must be able to make room without them. A region with an unsettled
write cannot flush until a later entry arrives, so it never refuses. A store's indexes never spill, so
it refuses only while it has attempts that upkeep has not met.

Refusing writes by resident memory was considered and dropped: if caches or fragments kept it high,
nothing would ever bring it down, and writes would be refused for good.

## Results

| run | cap | peak (MiB) |
|---|---|---|
| `small`, 70 s, valid | 512 | 394, from 865 |
| `dense`, 10 s, a third of the rate carried | 1,024 | 741 |
| `dense`, 42 s, an eighth carried, a node killed and restarted | 1,024 | 781 |
| `dense`, 70 s, a fifth carried, a node frozen | 1,024 | 797 |
| One write of 512 MiB that compresses to nothing | 256 | 87 |
| 6 million narrow rows into one view | 128 | 93 |
| The test: epochs stalled, a 256 MiB `COPY`, a freeze and a restart with 256 MiB to catch up each, a result of over 512 MiB | 256 | 153 to 180, in three runs |

The `dense` runs are not valid as benchmarks, because the backlog grows, but their views were right.
The 70 s run had one stall of several seconds in its writes, whose cause was not found. Other tests were
writing to the same disk.

That left unbounded one write's effect on views, state indexes, and connections' buffers (70 MiB at the
largest node in `dense`). A new view's first fill was too, until it went [in slices](backfill.md). The cost of the new bounds with ample memory was not
measured. From 48 GiB up they equal the old constants.

## What had no budget at all

Figures in this section are single runs of `scripts/memory-cap` on release builds, at a load of 60 to 290.

### A restart with many tables

Two thousand tables of one row peaked at 1,246 MiB after a restart. The first suspect was a cost for each table in
the regions. But with 1,000 tables the regions' folders had under 4 MB, and the file `meta` had 16 MB. Each `CREATE`
makes a catalog, and the meta group keeps those of eleven minutes of epochs. In memory they share their tables. A
checkpoint wrote each one whole, and decoding made a copy of every table for every version.

| option | why, or why not |
|---|---|
| Keep only the catalogs of `epoch_history` | A minute of definitions is still thousands of versions. Not built. |
| Share equal tables while decoding | Each version's map, and the checkpoint, still grow with the square. Not built. |
| **Four whole versions, and a difference for each older one** | 157 MiB. Reading an old epoch pays for one copy of the map. |

A checkpoint of format 1 is reduced while it is decoded, so an upgrade does not pay the square either, apart from the file's own bytes.

### Write names

A name that is not numbered cost over 100 bytes for its whole retention, and was copied and written out by each checkpoint.
Reading the code showed a second cause that no one had listed: every write, named or not, left a token for five minutes.

| option for names | why, or why not |
|---|---|
| Refuse writes with `53200` once names fill a budget | UUIDs at 5,000 a second are 18 million names an hour, which is an ordinary load. Not built. |
| Keep 128-bit digests | Still 16 bytes a name with no bound, and a backup needs the text to find a name's region. Not built. |
| Put them in a `state` store | Its indexes stay in memory, and it has a log and checkpoints of its own. Not built. |
| **Hash tables in files, with Bloom filters while there is room** | No memory at all is needed for a file. 1.6M random names at 256 MiB, a restart, and every 17th sent again: 195 MiB, and none was saved twice. |

The price is that applying an entry may now read two small pieces of a file. That happens for a repeat, for a filter's false
positive, and for each file that has no filter. A region whose producers number their writes makes no file and reads nothing.
If such a read fails the node stops, since a guess could part it from the other replicas. A start checks every such file, so damage
then leads to the usual rebuild. Reads from a cold disk were not measured.

Tokens follow Raft's client sessions: each write carries its gateway's oldest unanswered token, and the region forgets
and refuses those before it. What each of the two changes gains alone was not measured.

### Connections

A thousand connections, each 900 kB into a `COPY`, got a node of 256 MiB killed. The manual had said 150 KiB for each, but
that was the socket's buffer: the decoder gathers 1 MiB more. Reserving all that at the start of a `COPY` would have refused or queued
the usual small ones for memory that they never use. So buffers are charged as they grow, and once the budget is spent a
connection decodes what it has and goes on in pieces of 16 KiB. The same case now peaks at 161 MiB, and all 682 connections
that the node admits save their rows. A buffer under 16 KiB is not charged, and a buffer that keeps its size costs no write to the shared counter.

### Wide values in segments

By reading, a page was a zone of 4,096 rows and a batch 8,192 rows, however wide, so each scanning thread held a whole segment
twice. Both now end at about 4 MiB. The guess that this passed the cap was wrong for a small node: 1 GB of 1 MB values peaked at
173 MiB of 256 before the change, because segments and threads both follow the cap.

### Pages that are not written yet

Only the real limit found this. A sort of wide values got its node killed with 31 MB of its own memory in use: the other 300 MB were
dirty pages of the sort's spill files, which cgroup v1 neither reclaims nor slows. It happened in one run of four. Syncing every spill
would slow the small ones, which are deleted before they reach the disk. So spills share a budget of unsynced bytes, and a writer
syncs its file once that is spent. Three runs then passed, which alone proves little. The cost to a large sort was not measured.

## The last uses without a limit

The manual still had a list of them. Each got a case in `scripts/memory-cap`, which was run before and after. These are single runs of release builds
on a shared 32-core machine, and the load is beside each, since it stretches stalls several times over.

| case | `--memory`, MiB | before: peak, stall (load) | after: peak, stall (load) | what mended it |
|---|---|---|---|---|
| One write of 10M groups | 1,024 | 671, 19.3 s (66) | 333, 0.7 s (29); 325, 5.7 s (155) | The rest of a huge write waits |
| One write of 2 GB that compresses to nothing, into a view | 256 | killed | 377, 2.0 s (41), and then 256, 11.0 s (135) and 312, 2.7 s (47) | Packed chunks; then smaller ones, with a charge for long keys |
| A window partition of 3M rows | 1,024 | 952, 16.5 s (70), right | 1,003, 4.0 s (31), and then 377 to 729, 2.7 to 7.2 s (54 to 122), suspended | Reserving in the window; then in its queue too |
| Three texts of 60 MB for each row of a view | 256 | killed | 283, 0.7 s (29), suspended | Expressions draw on the epoch's budget |
| 200 clients that do not read | 256 | killed | killed, and then 175, 0.3 s (45) | Workspaces |
| Tables of 1,600 columns | 256 | killed | 149, 0.4 s (35), `53200` after 40 | A limit on definitions |

### The indexes of view state

| option | why, or why not |
|---|---|
| Drop a whole index, and read it back when it is needed | It would not bound the largest run's. Not built. |
| Limit a run's size | Every look-up would visit more layers, without end. Not built. |
| Store the index in pages | Runs of format 1 would still need their whole index. Not built. |
| **Cut the stored index into pages when it is evicted** | No change of format. A cursor over an index that is in memory has one more test, at the end of a block. |

A page, and the list of pages, both grow with the square root of the index. Reading the merge showed a larger use that no list had:
it held the filters of its whole output and of its inputs, which for narrow keys is ten times the index. The output's now wait in files, and
a copied block's filter is made again from its keys if it is not in memory. A unit test has state whose indexes alone pass its budget.
No cluster was run with that much state, and the cost of a paged look-up was not measured.

### A step that cannot be divided

A fixed limit on a window partition, as the one of 4 million rows is, lets a view heal by itself. But no one number suits 256 MiB and 64 GiB, and a limit that
followed `--memory` would make a row fail on one node and not on another, so that its retraction might not cancel its error. So lack of memory is never a row's
error. The step is undone and its input waits, and the view is suspended only if it needs over three quarters of the budget. The price is that a small node now
suspends a view that it sometimes used to get away with.

The first version reserved in the operator, and peaked as high as before: the slice had already read the whole partition off its queue.

### A huge write

| option | why, or why not |
|---|---|
| Limit a write's decoded size at the gateway | It refuses writes that are harmless, such as 512 MiB into a sum, and the gateway cannot tell which those are. Not built. |
| Make the write guarded, so that its epoch can refuse it | A guarded write is combined part by part, and its client waits for an epoch. Not built. |
| **Queue its rest once a cohort, in the log's own packing** | It waits in about the size that it came in. The cohort's other views of that stream are behind with it. |

That alone left 377 MiB with values of 1 MB. The guess was that a merge holds two copies of a long key from each of many layers, whose size said nothing of that.
Layers are now charged for it, and chunks were made smaller in the same step, so which of the two did more is not known. A correction is still taken whole:
deleting 5M rows at once peaked at 320 MiB.

### Slow readers

The first version charged each batch as it was sent, and refused a query when the budget was spent. The node was killed all the same, and without the limit not one of 200 clients got its rows.
Ten thousand wide rows make a cheap query, cheap queries have no queue, and each had filled its scan's buffers before it sent anything. So a query now reserves before its
first large batch, by the width of its rows, and waits if it must. At 256 MiB one wide result is on its way at a time.

### The catalog and the list of segments

Neither spills. Each has an eighth of the cap, by an estimate, and past that a statement gets `53200`. The first estimate of a view, 64 KiB, let 470 views take a node of 256 MiB to
364 MiB, with a stall of 10.8 s at a load of 93, so it is now 160 KiB. 8,600 narrow tables took 436 MiB of 1,024. Definitions that were dropped in the last eleven minutes are not counted.

### Stalls that were the script's, or the machine's

The script watched freshness from threads of the process that also ran the cases. With 400 statements of 20 MB it saw 3.3 s at a load of 70, and from a process of its own 0.6 s at 142.
The slow expression at ten times its size stalled for 1.6 s at a load of 70 and 4.4 s at 143, with the same limits. Those are in CPU time, so they were left as they are.

## Three limits that did not follow `--memory`

| use | option | why, or why not |
|---|---|---|
| A correction | Take it in slices | Its verdict needs all of its rows to have left the extremes in that epoch. Not built. |
| | Count it in full against the writes' budget, as keyed rows are | That is 3% of the cap, and would refuse a delete of 5M rows that peaks at a third of it. Not built. |
| | **Reserve what its epoch will take, by the plan** | The plan says how often the stream's rows are passed on as they are. Each gateway has half of its cap for that. |
| Replacing a view under its readers | Pass the rows on in slices | The old view would have to outlive its catalog entry. Not built. |
| | Scale the meta group's limit on stored bytes | Those are compressed, and a view's computed columns are not stored at all. Not built. |
| | **Each owner measures both views while the new one fills** | It stops at the node's limit, so it is bounded, and it sees skew. The statement fails before anything has changed. |
| Dropped definitions | Refuse in the meta group's state machine | A later release with another estimate would replay its log differently. Not built. |
| | **The node asks the leader for their size** | One round trip for each definition. |

## Queries over wide values

The case for a wide correction got its node killed, although the correction was refused. The cause was `WHERE`. Scans end their batches at 4 MiB,
but DataFusion's filters, repartitions and joins gather 8,192 rows again, however wide, and reserve nothing for that. No earlier case had a filter or a
join over wide values. With 2,000 values of 100 kB at `--memory 256MiB`, eleven of sixteen ordinary queries took a node to between 286 and 527 MiB.

| option | why, or why not |
|---|---|
| A smaller batch for every query | It slows all of them, and only moves the limit. Not built. |
| A batch size from statistics | No table or view knows its longest value. Not built. |
| Text as views into the input's buffers | A batch then keeps all those buffers. Not built. |
| **Filters and repartitions do not gather, and joins size their batches by what they have read** | Only operators with text are touched. |

A join reads its batch size once, when it starts, so it knows its build side and one probe batch. Later probe batches are reserved for by their mean width.
Reserving by their widest value would refuse ordinary queries for one long comment.
TPC-H at scale 1 took 8.2 CPU-seconds a round before and 8.1 after, and 1.57 and 1.70 s, in one run of each side by side on a busy machine.

## Damage

Damage used to be found only by a read, so a cold file could rot until the other copies were gone too. A
scrub now reads everything. Three things were wrong with repair itself:

- Two damaged replicas could both see a report that all were sound, and both go, which forgets two logs.
  Now each marks itself first and then asks the others, so at least one hears a no, with no clock.
- A checkpoint of view state was adopted with only its indexes checked, so damage could spread.
- A query turns to another replica only until it has sent rows. The test's reader got `XX001` that way.
  It now gets `40001`, and a replica that is known to be damaged refuses at the start.

The scrub reads segments [with direct I/O](write-batching.md#segments). It reads other files through the page cache, and so
cannot see damage under a cached page of those.

## A bug that the memory test found

The test freezes a node, waits for `/readyz`, and kills another. In four runs of five, one region then
had no leader for good. The new rule that followers drop appends looked guilty, and was not. The frozen
node had lost its vote, and called itself ready as soon as it was in the *joint* membership that gave the
vote back. The kill came within the 100 ms before the joint was left, and the outgoing half, of two, had
lost its majority. A vote now counts for readiness, and in the status, only when it is in both halves.

A node that has just thawed has not yet heard that it lost its votes, and the benchmark saw it call
itself ready after 13 ms. After a silence it now makes ten reports first.

## A full disk

On three 400 MiB tmpfs mounts: one filled by another program, then all three, then all by the rows
themselves. Flushes fail and are tried again, the log waits,
writes get `53100`, and `DROP TABLE` makes room. tmpfs reports a full disk at the write. A file system
that reports it only at the sync was not tried, and would stop the node.
