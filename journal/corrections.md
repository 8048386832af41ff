# Corrections: deleting from a stream that views have already summed

## The problem

A stream's rows lie in up to 12,000 regions, each with a log of its own, and views keep only sums
and extremes of them. An `UPDATE` has to leave all those regions and every view in one epoch, lose
no concurrent update, and find the next maximum when it removes one. The main job, which almost
never corrects anything, must not pay for that.

## How the rows leave storage

Only the third was built.

1. **Keep tombstones in view state.** Atomic for free, but every scan would have to ask the state's
   owners which rows are gone, and storage could never drop them by itself.
2. **Commit, then tell the regions.** A read of that epoch would have to wait for the delivery, and
   so for the slowest of those regions, and somebody has to finish it if the writer dies.
3. **Tell the regions first.** Each logs an *intent*, which does nothing. One ordinary write carries
   the old and new rows and names the intents. The record of the epoch that accepts it lists them as
   enacted, until each region has logged that. A writer that dies leaves intents that time out.

With the third, only the regions that hold the rows hear of a correction, and an epoch's record
grows only while one is under way. Rows are named by identity and not by value, because a stream
may hold equal rows.

## Conflicts

A lock on the table would let one slow client stop all others. Instead the epoch keeps a *claim* on
each corrected row, and rejects a write whose row was claimed after it read. Claims are kept by the
hour and dropped whole, which is why a correction must commit within an hour of its read.

Losers used to retry on their own, with nothing to stop one from losing every time. Now they queue
for a turn. The queue is only advice, so losing it costs fairness and never correctness. With 24
writers on one row for 10 s, on a busy machine:

| table | commits | by each writer | longest wait |
|---|---|---|---|
| Keyed | 940 | 34 to 85 | 0.61 s |
| Stream | 501 | 18 to 31 | 0.96 s |

## A maximum that is removed

1. **Keep every value of each group.** Exact, but the main job pays for it on every row.
2. **Scan inside the epoch.** Every view would wait for a scan that may cover the whole stream.
3. **Postpone the write, and let the writer scan.** The epoch starts to watch the groups concerned.
   The writer scans them at that epoch, and sends what it found. A later epoch joins that with what
   the watch saw in between, and accepts the write. This was built.

## A next maximum that has expired

At first nothing was kept of expired rows. Counts and ages proved in many cases that none could matter,
and otherwise the correction was refused. But the commonest correction of all, deleting one absurd
reading under an all-time maximum, was refused for good as soon as one segment had expired.

1. **A second extreme in view state, for each generation of time.** Exact at any rate, but every row of
   the main job pays for it, and storage must keep rows until a whole generation has expired. Not built.
2. **Bounds from the segments' statistics.** Free, but they prove nothing when the live rows are like
   the expired ones, which is the usual case. Not built.
3. **Each replica tallies a segment as it expires.** No coordination is needed, since a replica's tallies
   and its segments always add up to the region. This was built.

The third passes every row through every extreme again, on each replica. A `DELETE` of a million rows
under 150 views, which does that and more, took 100 CPU-seconds, so the main job could not bear it. It
has 5% of a core, and beyond that leaves a gap, where the earlier proofs and the refusal still apply.

A tally cannot give a row back. So a segment waits for the corrections and moves that read it while it
was live, moves now leave expired rows alone, and an intent that comes too late turns the tallies into
a gap. A view made after some rows had expired also could not tell which of them it had. Its cohort now
records where its history ended in each region, which removed a third class of rows from the proofs.

For five minutes on three nodes, with a retention of 8 s, moves at once and late rows, we deleted a
group's minimum and maximum after every write: 315 corrections, none refused, while 103 segments went
from the first node. Twelve views equalled their queries over an unexpiring copy in all 504 comparisons.

## Measured

Single runs of the development profile, on a 32-core machine that others kept busy.

| case | result |
|---|---|
| `bench --profile dense --corrections`, 45 s after a thin preload | Valid at 3.0M rows/s. Freshness p50 1.55 s, p99 4.29 s, which counts a correction's own two or three epochs. |
| 12,000 regions on 3 nodes | An `UPDATE` took 0.32 s, and a `DELETE` that needed a scan 0.64 to 0.98 s. |
| 150 views, 4M rows, `DELETE` of 21 | 1.3 s, longest epoch 0.17 s |
| The same, `UPDATE` of 100,000 | 1.8 s, longest epoch 0.75 s |
| The same, `DELETE` of 1M, first version | 69 s, longest epoch 22.7 s, 166 CPU-s |
| The same, now | 18 s, longest epoch 5.4 s, 100 CPU-s |

The first version tallied each operator's extremes in turn, and allocated for every row. The gain
came from tallying them side by side, without those allocations, into sparse results. A very large
correction still holds up its epoch.

## What the simulator catches

We planted three bugs.

| bug | seeds that failed |
|---|---|
| An epoch's record forgets intents that their regions have not logged | 23 of 30 |
| An intent counts as enacted at every epoch | None, until the check also read old epochs. Then 13 of 29. |
| An epoch's reach ignores intents | 1 of 598 |

The simulator runs the intents and the epochs' records. Claims, scans and the rewriting of segments
are left to the tests of views and storage, and to a test that kills real nodes. We also ran that
test's workload once for 460 s, through ten kills and three wiped disks, and it found nothing.

## Where each step is

| step | where |
|---|---|
| Each region that holds the rows logs an *intent*, which does nothing yet. A move also logs the rows in their homes, hidden. | `node/corrections` |
| One write carries the old and new rows and names the intents. | |
| Its epoch rejects it if another has claimed one of its rows, and postpones it if a view needs a scan. | `dataflow/correct` |
| The record of the epoch that accepts it lists the intents as enacted, until each region has logged that. | `meta`, `base/intents.rs` |
| An intent that is not enacted by its deadline, a minute or two later, is dropped. | `storage/intents.rs` |
