# Keeping what expired rows gave a view

## The problem

Every change to a view went one way: fill a new cohort from the sources, and let it take over. That is right
only while the sources still have every row. With a retention of 5 s and a view of `sum(kw)` that showed 100,
`CREATE OR REPLACE` with the same text, `TRUNCATE` of another, empty stream, and a restore from three nodes into four each
left NULL, and said nothing. Merges had a test for this, restores another that missed views over views, and
statements had none.

## Knowing what is at stake

| option | why, or why not |
|---|---|
| Any source has a retention | Refuses every change to a view over a 90-day stream, from its first day. |
| The oldest time ever written to each stream, which we had | Says nothing of views with a retention. It never recovers either: a view that has just forgotten would be refused again. |
| **The oldest time that each cohort was given of each source** | Chosen. Readers, fills and the operator that ends a retention report it with the commit. |

Only the third was built. It counts rows that were deleted later, so it errs towards refusing. Cohorts of format 1
lack the figure, and go by the second rule.

One function, `Catalog::losses`, answers for statements, merges, restores and recovery. A statement asks twice, since
rows can expire between its log entry and the start of its fill. Reading that code showed a third window: a source
view could delete a row that a running fill had yet to import. Deletion now waits for fills.

## Replacing

"The same query" compares logical plans, not text, and with the tables as wide as the old view saw them. Comparing
plans as printed would have been shorter, but we could not rule out that two expressions print alike.

For a source with another query, we considered these.

1. *Refuse whenever a reader has history.* We shipped that first. It makes the manual's own pattern, minutes that feed
   days, impossible to correct for ever after the first week.
2. *Copy the reader's state into the new cohort.* The new graph need not have the same vertices, and the copy
   must follow changes while it is made. Not built.
3. **Leave the reader in place, and give it the difference.** Built. It needs a clean cut, so a view that can come to
   have history no longer shares operators with the views that it reads. An old cohort can now read a newer one, and
   that one the old, so cohorts are lowered in turns.

The difference passes in one epoch, hence the limit of 2 million rows, which is a guess and not a measurement.
Passing it in slices needs the old state to outlive its view, and is not built.

## Truncating

1. *Empty the stream's operators in place, and pass on what they held.* It would take expired rows back too, where a
   join keeps the streams apart. But each operator needs a way to give back its input, a join does not store rows with
   a NULL key, and a sum over a union cannot be taken apart at all. Not built.
2. **Delete the rows, as a correction does.** Built, for the case in which a refill would lose something. It is exact,
   mends minima and maxima, and is part of its transaction. It cannot take back expired rows, so if both streams have
   some, the statement is refused.

## Restoring into another size

1. *Split the state anew.* Most keys begin with what placed them. But a top-N keeps a page of each partition's share, so
   what follows it depends on the split, and a stored error must be retracted in the partition that raised it, with no
   key to say which. Rejected on reading those operators.
2. **Give the new cluster the backup's number of partitions.** Built, and exact by construction. The cluster is empty, so
   further groups can be founded then. Spare ones stay, idle. It costs a large cluster some spread: 12 partitions where
   it would have had 24.

## A row that fails a view, and has expired

1. *Refuse or drop rows that arrive expired.* Loading last year into rollups is a fair use. And a row can also fail a view
   while it is live, and expire before anyone looks.
2. *Let only `DELETE` see expired rows.* Replicas delete segments at different times, so the result would depend on the
   replica. And a `DELETE` would remove rows that no `SELECT` had shown.
3. **Stop the stream's retention while a view fails.** Built. The hold is a time and a position in each region, so all
   replicas agree, and rows that were already hidden stay so. It costs disk for as long as the view fails.

A view with a retention is held too while a reader fails: it goes on hiding its expired rows, but passes on changes to them.

The hold is in the catalog, and so starts one epoch after the failure. A read that finds a failure without its
hold waits for that epoch. Keeping it in epoch records would have saved the wait, but doubled each record on a large cluster.

## What the seeded test found

It runs real clusters against a model that keeps every row, 40 steps a seed. About 290 seeds found the three bugs below.
After the last fix, 160 fresh ones passed. Its views are sums and maxima over unions and one join, so it says nothing of
windows, top-N or `now()`, and it kills no node.

| found | cause |
|---|---|
| After a restore, `TRUNCATE` left a stream's expired rows in a view | The stream counted as never written, since the backup had none of its rows. |
| A fill failed after a source had been replaced under its reader | The planner cached the reader by its id, with its old source. |
| A restore that filled the views again resumed the suspended ones | Since suspension keeps state, they have a cohort, and were taken for running. |

Running the same steps beside a steady load, to meet deferred rows, found a fault that had nothing to do with either. A view stayed
healthy though a row divided by zero. An aggregate keeps errors and sums of unscaled numerics to one side of its groups, and growing the
groups in steps of 64 dropped what lay beyond the step. So a write's 65th group and all later ones lost theirs. The change that did it was
never released. No generator had made that many groups in one write, and now `generated/groups.rs` does, for each kind of accumulator.
