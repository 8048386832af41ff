# Backlogs: a view that cannot keep up delays only itself

Every figure is from one run of the dev profile, with three nodes on a shared 32-core machine at a
load of 50 to 170. `scripts/memory-cap` runs the cases. Each was run once its part was built.

## The problem

Release 0.1.0 computed each change whole, in memory, inside one epoch, and its only defence was to
suspend a view, which freed the view's state. Once rows have expired that state is their only record.
So one ordinary `UPDATE` of a row that joins five million others lost a view's history, and one that
joined a million with 1 KB of text took every node past 4 GB, again after each restart. Slowness was
judged by the wall clock, so pausing a node could do the same.

## Options

Only the last of each group was built, so the others have no figures.

**What falls behind.**

1. *A cohort.* One cursor into the regions' logs would do. But the benchmark's 150 views are one cohort,
   so suspending one would stop all. And the rows expire while they wait.
2. *A copy of the view's part of its cohort.* The store cannot clone an arrangement, and the copy could
   never share work again.
3. *A task.* Whatever only the costly view needs queues its own input. Shared work goes on for the
   others, and is not done twice.

**Who decides.**

1. *The meta group.* A task that overruns fails the attempt, the catalog marks its views, and the next
   attempt has another plan. Every partition then agrees, but each overrun costs all views an attempt,
   and the meta state must follow every queue.
2. *Each task, in each partition.* It discards its edits, which is one removal from a map, and queues
   its input. The meta group only hears of it. A backlog is then nothing but view state, and restarts,
   failovers and backups needed no new code.

**What a queue is.**

1. *A log of epochs, replayed in order.* That is exact by construction. But epochs run back to back
   while a view catches up, so each adds an entry as it takes one, and it never ends unless entries
   merge. Partitions would have to merge the same ones.
2. *The net difference,* as a multiset. A row and its retraction cancel, so a dimension row that changes
   a thousand times is joined once, and a row that is too slow to compute can be deleted unseen. Any
   subset is a valid slice.

## What the net difference breaks, and how each is mended

- **Unique keys.** A row can move between partitions. If one is behind, the next operator sees the
  insertion before the retraction, and one that overwrites by key loses the row. Keeping partitions in
  step needs a round through the meta group for each slice. Instead a task with a backlog says so in a
  letter, and those that rely on keys only queue until all before them have caught up. That writes their
  input twice. Aggregates need no such care, so it ends at the first of them.
- **One row can be too much.** Slicing the input does nothing for a price that joins 20 million
  readings. Joins, `now()` filters and rollups can therefore pause at a stored key. That bookmark, a limit
  to ask, and the columns that must stay together are all that an operator knows of backlogs.
- **A rollup's facts do not wait.** They are shared and keep changing while a dimension row is half
  applied. New facts, and the rescans for lost extremes, join the dimension as each fact has met it. Using
  the stored one in rescans looked harmless, since it is where the rollup is going. It is not: a change
  that is undone while it waits cancels, and nothing then takes its extreme back.
- **A slow expression in a shared aggregate.** All aggregates over one input are one task. Accumulators
  add up in any order, so they are grouped by the costly expressions that they need, and each such unit
  has a queue. A queue for each expression fails when an accumulator needs two, one of them a suspended view's.
- **Retention.** A view that reads one with a retention gets a change only if its row has not expired,
  so when it arrives matters. Such a source keeps running while it is suspended, which is exact. If it
  falls behind, a net difference has no times of arrival. So newer input [waits apart, in order](bugs/known_kw1_backlog_counts_late_change.md).
- **Corrections** are judged against stored extremes, which must be current. So suspension leaves
  aggregates running, which is also far cheaper than queueing 3 million rows a second. Only a minimum or
  maximum whose own expression is too slow holds corrections up.

## Time

A thread's CPU clock is a system call, and an epoch has hundreds of tasks and thousands of evaluations
that take microseconds. A piece of under 2 ms counts by the wall clock, and a thread reads its CPU clock
at most once in 2 ms, so a pause can add no more than that.

## Finding a view that kills its node

Setting all views aside after some failed attempts, and letting them back one by one, would also do so
after every election. A note in a file names the step instead.

At first it was written only while an epoch was being tried again, and two deaths in one epoch counted.
A run in which a node was killed whenever the note appeared never set the view aside: a node that has
just started commits an epoch without the regions that it cannot read yet, so the fatal write comes in
a new epoch's first attempt. Notes are now written for a minute after each restart, whatever the epoch.
That makes chance likelier, since tests and operators kill nodes too, so it takes three lives in a row.
The same run then suspended the view after the fourth kill, and it was right once its rows were deleted
and it was resumed.

## A bug in a step that has no queue

Merging an aggregate's partial results has no gate, and neither have the exchanges or a rollup's probes. An
attempt that hit a bug there used to commit without that step's input, so its views lost their state.

A queue for partial results would have mended the merge alone: a rollup's four stages and a correction's
mending each assume that the merge before them has run. Instead the meta group refuses such an attempt, and
stops the cohort in the way that it stops one that cannot be planned, with all input queued at its sources.
That covers every step, and adds nothing to an epoch. The price is that the cohort's other views wait too,
until the view with the bug is dropped or resumed. Only this way was built.

## What each part gained

| case | release 0.1.0: peak, MiB; stall | now: peak, MiB | stall, s | caught up after | what mended it |
|---|---|---|---|---|---|
| An `UPDATE` of 1 KB of text that joins 1M rows | over 4,000 | 270 | 2.7 | 28 s | A join pauses |
| Two tables of 50,000 rows joined on 100 keys | 3,842; 20 s | 298 | 2.4 | 27 s | Slices of the input |
| 20,000 rows join one value of 120 kB, at 512 MiB | over 1,024 | 222 | 0.8 | 104 s | Slices, and batches bounded by bytes |
| 400 MB of 100 KB values, and a restart | 1,865 | 232 | 1.2 | 7 s | Short keys in indexes |
| Rows leave a `now()` view at once: then 20M, now 5M | 1,423; 6 s | 283 | 1.6 | 2 s | The filter pauses |
| A slow expression over 20,000 rows | 21 s | 186 | 1.5 | 11 s | Readers queue at the owners |
| The same in an aggregate | | 174 | 1.9 | 9 s | Units |
| One `COPY` of 10M rows under a filter | 731; 4.5 s | 256 | 2.0 | 8 s | Chunks. Without them, 442 MiB and 2.1 s. A second run with them stalled for 2.9 s |
| A new price joins 20M readings | suspended | 709 | 0.7 | 65 s | A join pauses |

`--memory` is 1 GiB unless it is given. An idle cluster's stall is about 1.2 s. The release's figures are of its
optimized build, with rows of its own, so only their order of size compares. Nothing was run at ten times
these sizes.

A later run of the optimized build, under a real limit of 1.25 times `--memory` and at a load of 110 to 160,
killed no node and gave every answer right. But four cases stalled for over 3 s: the slow expression
4.6 s, the slow aggregate 6.3 s, all 20M rows leaving 5.1 s at 379 MiB, and the `COPY` 3.4 s. The limits
are in CPU time, so a starved machine should stretch them; that has not been checked on a quiet one.

Two of these were not the engine's doing. A run's index kept each block's first and last key whole, and
a view's row is its key, so 400 MB of wide rows were in memory twice over. The index now has 256 bytes of
each. A digest in the key would have been less work in the store, but three operators would each have
needed it, and a way to find the old entries. And with slices and short keys the wide value still killed
its node, at 645 MiB: the read that checked the view counted only values towards a batch's size.

## Text that a filter rejects

Expressions were evaluated for a whole batch, and only if that failed for the rows that their filter let through. So `max(repeat('y', n)) ... WHERE n < 5` fell behind
for rows that it never needed. Worse, the second evaluation came after the point at which a unit can be stopped, so one failing row took the limits off its whole batch.
Costly text is now evaluated once, under the limits, for just the rows that some accumulator takes. Numbers are cheaper to compute than to pick out, and stay as they were.

## What it costs

An epoch with no backlog has one empty scan more for each cohort, and a look-up for each task. The
`profile` example, with the benchmark's 150 views at 100,000 rows a second, took 9.26 billion
instructions an epoch before and 9.28 billion after, counted by Cachegrind as the difference between five
epochs and two. That does not count the reads of the CPU clock in the kernel.

Catching up needs disk. Each of its epochs stays readable for `epoch_history`, and the new price
took 3.4 GB on each node meanwhile. Slices are also cautious: the wide value moved under 2 MB an epoch.

## Left as it is

- One row's expression, and a group that is [computed whole](windows.md), cannot be divided or interrupted. [Their memory is reserved](memory.md#a-step-that-cannot-be-divided).
- A correction is taken in one epoch, however large it is.
