# Cohorts: sharing state among views that are created one at a time

## The problem

150 views are cheap only if they are planned together and share stored rows. But users create them
one by one, over tables that may already hold data, and a new view must not change the layout of
state that exists.

## Options

None of these was measured against another: only the third was built.

1. **Plan everything again at each `CREATE`, and refill.** Best sharing, but it scans all history
   each time, and views would lose what expired rows gave them.
2. **Grow shared state in place.** A new view adds accumulators to existing rows, and a backfill
   fills only those. It does the least work, but every operator needs a second mode ("feed only the
   new columns, then pass everything on"), and the layout depends on the whole history of
   definitions, so it has to be stored and migrated.
3. **Cohorts.** A cohort's members never change, so its layout is a function of their SQL. It starts
   empty, and is filled by the ordinary operators from its sources. A new view replaces the newest
   cohort with a larger one while that is cheap: its sources have at most 250,000 rows and none
   has expired. Otherwise it starts a cohort of its own.

## Why cohorts

There is one way to fill state, and it is the same code that maintains it. Replacing a cohort is
atomic for free, because an epoch names one catalog. The same step later served two things that we
had not planned: undoing a `CREATE` whose plan no epoch can run, and rebuilding every view after an
operator accepts a loss of data.

## A view that cannot be filled

A cohort runs inside every epoch, so one whose plan always fails stops every view. At first the
gateway that ran the `CREATE` dropped the view again. A review showed that this is lost with the
gateway, which is likeliest exactly when the fill exhausts the nodes' memory. Now the meta state
machine counts the attempts, and withdraws a cohort that no epoch has managed to run.

## What it costs

- Views that are created over a large table share nothing until their cohorts are merged, which reads
  the history again, and never once one of their own rows has expired.
- Creating the 150 views over little data fills the cohort 150 times.

[Backfill](backfill.md) says how a cohort is filled.

## Sharing after expiry

One expired row used to stop all merges for good. Now only a cohort's own history does. With one row that had expired before, 150 views that were
created one by one ended in 1 cohort, not 134. They took 42 CPU-s for a million rows against 35 with no expired row, and 88 MB of state against 77.
The disk's peak, which includes their creation and the merge, was 1,191 MB against 741.

**That does not help a stream whose rows expire all the time,** where each cohort has history from its first second. Only views that are created together share there.

| option, none built | obstacle |
|---|---|
| Move both states into one cohort | Equal accumulators differ by the rows that expired between the two creations, so they cannot be kept once. |
| Give the new view the older one's expired rows | It would not equal its query. |
| Let a new rollup read an older cohort's facts, for the buckets after its cutoff, with the one bucket at the cutoff as its own | It needs tasks that rest on another cohort's hidden state, and a way to add a call to an aggregate. |
| Let no row of the stream expire from the first `CREATE` to the merge | It is a small change, and would share fully. But queries would show expired rows, and views that are created on different days gain nothing. |
| Keep those rows hidden, and give each view a filter for the ones that it has | No two views then share an accumulator: about 450 for a row, where Halvard's now have about 35. |
| One combine and one queue of deferred rows for all cohorts of a stream | No answer is at stake. But 51 rollups still probe their own facts. |
| Serve old buckets from the old cohort, and new ones from a shared one | A view would have two homes, in reads, subscriptions, imports and heirs. |
| Make every view an [heir](erasing.md): marked calls in its own groups, and a key in shared facts that says whose history a group is | It is closest to full sharing, and is what we would try. But the bucket at the cutoff would keep an extreme that a correction can no longer take out, and tops and joins have no heirs. |

### What unshared cohorts cost

Rows expired all the time while the 150 views were created one by one, which left 134 cohorts. We expected their groups to cost the most. But the profile
was of [deferral](deferral.md): some 70 cohorts each stored, sieved and drained a copy of the same rows, for one aggregate apiece.

| three nodes, an epoch a second | CPU-s for a million rows | median epoch | peak disk |
|---|---|---|---|
| 30,000 rows/s, one cohort | 33 | 112 ms | 0.9 GB |
| 134 cohorts, all deferring | 90 | 484 ms | 3.6 GB |
| 134 cohorts, none deferring | 60 | 244 ms | 3.0 GB |
| 150,000 rows/s, all deferring | | | Stopped at 8.4 GB |
| The same, none deferring | 22 | 808 ms | 5.4 GB |

Each is one run of an optimized build, on six cores of a machine with a load of 12 to 43. So only a stream's first four cohorts with one or two targets now start a queue.
That leaves a cluster with a few views as it was. The rule itself was not timed. The cost is still 1.8 times the CPU and 3.5 times the disk of one cohort, against a target of 1.25.

With that rule, and a row expiring every 20 ms, the two were run side by side at 30,000 rows/s and a load of 170, once:

| | one cohort | 134 |
|---|---|---|
| CPU-s for a million rows | 34.5 | 66.4 |
| Bytes between nodes for a row | 494 | 1,407 |
| State, and the disks' peak, MB | 90, 790 | 249, 2,797 |

The profile has no peak. Merging layers takes 23%, updating stored groups 16%, taking rows in 13% and the rollups' probes 5%. The dearest views are mostly rollups, each with its own facts
by substation. So the cost is in the number of stored entries, and only sharing those will bring it near the target. We looked again for a small rule that is exact, and found none:

- A stream is already held during a fill, so views that are created minutes apart could all start from the first one's cutoff. But the later ones would count rows that the table had stopped showing.
- Stopping the stream's clock for a thousandth of its retention after a `CREATE` is exact for the views. But the table would show expired rows, and it gains only what one transaction gains already.
- Shared accumulators for the rows after the latest cutoff, and each view's own for those before it, would share the entries. That is the heirs' design above, for every operator.

## At most 256 views

Planning follows the square of a cohort's views. With a cap on what joins and merges gather, 2,000 filtered aggregates make 10 cohorts.

| | one cohort | ten | the 200th view |
|---|---|---|---|
| One `CREATE`: seconds, CPU-s | 2.0, 5.4 | 0.4, 0.7 | 0.08, 0.17 |
| The largest node's peak, of 3,072 MiB | 3,187 | 906 | 164 |
| CPU-s for a million rows | 53 | 41 | 13 |

These are single runs of optimized builds on a very busy machine.

Three fifths of a `CREATE` then went to lowering the cohorts that had not changed, and to freeing their last plan. A graph now keeps its compiled aggregates for as long as
the same views are live. Ten `CREATE`s in a row took 0.25 s and 0.52 CPU-s each at 2,000 views, against 0.39 and 0.86 before. At 200 views they took 0.07 and 0.15, against 0.10 and 0.20.
Each catalog is still copied, sent and turned into tasks whole.

## Three epochs for a `CREATE`

Creating the 150 views took 85 to 120 s on 600 nodes. Sixty local nodes showed 450 epochs, and a profile had a third of all CPU in binding views that had not changed.
We first blamed the clocks of views with a retention, but the benchmark's have none. Both came from the stream's hold, which each fill starts and ends.

| change | its own gain |
|---|---|
| The epoch that only ends holds waits 0.2 s, so that the next definition shares it | 449 epochs became 300 |
| A view's normal form outlasts a change of its stream's hold | It was 32% of the CPU on three nodes. Not timed alone. |
| Both, on 60 nodes at a load average of 215, one run each | 48.6 s and 294 CPU-s became 30.2 s and 155 |

**The aim of 10 s is missed:** it leaves 66 ms for a view, which is less than one epoch of the fleet. One statement that creates all views is the way there.
A view's clock must stay in the cache's key. Operators are shared by comparing it, so a node with a warm cache would plan another graph than a cold one.
We did not skip the history of a stream whose row count is zero, since that count is not exact after `recover`. The 2,000th `CREATE` was not timed again.
