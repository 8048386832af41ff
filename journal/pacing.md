# How often epochs come, and how soon they resume

## The problem

A dashboard is stalest just before a commit, when it lacks the period between two pins, the epoch's own length, and a
write's 50 ms. With a fixed period of 1 s, that period was two thirds of the p99. A shorter fixed default would keep an
idle cluster busy, and would run a large or slow cluster's epochs back to back.

## The period

`tidemark bench --profile dense` on a quiet 32-core machine, three alternating rounds of 25 or 30 s, all valid. The build
is `c6d9180`, in which the pace is the only change made for speed.

| period | freshness p99, s | epoch p50, ms | CPU-seconds for a million rows | largest node, GiB |
|---|---|---|---|---|
| 0.1.0, 1 s | 1.56, 1.34, 1.37 | 452, 310, 319 | 2.70, 2.10, 2.09 | 3.4 |
| 1 s | 1.37, 1.33, 1.37 | 321, 307, 317 | 2.19, 2.05, 2.10 | 3.0 |
| **1.4 times the usual epoch** | 1.13, 0.84, 0.83 | 305, 300, 292 | 3.28, 3.17, 3.13 | 4.9 |
| Back to back | 0.69, 0.80, 0.81 | 260, 266, 295 | 3.81, 3.75, 3.66 | 5.1 |

The second row also shows that backlogs, stored graphs and the other fixes cost the healthy path nothing that can be seen.

Following the load takes 39% off the p99 for 51% more CPU. Freshness comes first, so it is the default. Back to back
gains 4% more by the medians, for another 18% of CPU, and leaves the disk no time for upkeep.

- **The usual length is a median of nine.** A period that followed the last epoch would make one stall delay the next epoch too.
- **Idle is told from the nodes' reports,** which already say what their regions took. The first write after a quiet spell so
  waits at most for one report, and the write path has no new message.
- **A fixed `epoch_interval` stays fixed.** Someone who chose a minute to save CPU should not get 100 ms.

**A wrong guess.** We expected an epoch with 40% of the rows to be much shorter. It takes 300 ms at any pace, since nearly
every key is touched in either case, and half of that time is 180 MB going to one disk. No pace gets under 0.7 s.

Since [deferral](deferral.md), an epoch's cost follows its rows more closely, and the period is the usual epoch over 0.9, but at least 100 ms.
That share was not measured by itself. [short-epochs.md](short-epochs.md) has what came of it.

## Failover

| step after a kill of the coordinator | before | now | how |
|---|---|---|---|
| Its peers call it dead | 1 s of silence | 0.3 s | A refused connection, and one missed pulse |
| The new coordinator hears who leads the partitions | 0.24 s in a trace | not measured alone | It asks for the reports |
| A request to the old leader is given up | 1.75 s, sometimes twice | 0.25 s after another leads | [Asking its peers](moving-partitions.md) |

With the first and last of these, at half the rate on a busy machine, the worst freshness was 1.8 s after a kill and 4.0 s after a
freeze. Epochs were back 1.7 s after that freeze. The rest is what the benchmark's clients
had sent to the frozen node, and waited for ([failover.md](failover.md#one-node-of-three)).

On a quiet machine at the full rate, the only runs are of a build whose [writes stalled](log-files.md#taken-out-again) by themselves. Its worst
freshness was 4.3 s after a kill and 5.2 s after a freeze, so the gain is not shown there.

## Weighed, and not built

| idea | why not |
|---|---|
| Staging the first stage's changes while the later stages run | By estimate it hides 20 ms of 300, and costs one more sync. |
| Appending rows in place of merging them, and merging when a view is read | Distinct counts, alarms and latest rows need each key's state in every epoch. About half the entries would stay. |
| Computing a view when it is read | 150 dashboards at random phases keep the engine as busy as epochs back to back. |

What is left is to change far fewer entries for each key, and to keep them off the disk between checkpoints.
[owners.md](owners.md) has the entries by kind, and [replay.md](replay.md) what replay must handle. Slices of a backlog now depend
on CPU time, so a replay must also be given each epoch's slices.
