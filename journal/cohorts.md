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
| Let a new rollup read an older cohort's facts, for the buckets after its cutoff, with the one bucket at the cutoff as its own | It needs tasks that rest on another cohort's hidden state, and a way to add a call to an aggregate. This is what we would try. |

## At most 256 views

Planning follows the square of a cohort's views. With a cap on what joins and merges gather, 2,000 filtered aggregates make 10 cohorts.

| | one cohort | ten | the 200th view |
|---|---|---|---|
| One `CREATE`: seconds, CPU-s | 2.0, 5.4 | 0.4, 0.7 | 0.08, 0.17 |
| The largest node's peak, of 3,072 MiB | 3,187 | 906 | 164 |
| CPU-s for a million rows | 53 | 41 | 13 |

The profile of a `CREATE` is now flat. Each catalog still lowers every cohort, and is sent whole. These are single runs of optimized builds on a very busy machine.
