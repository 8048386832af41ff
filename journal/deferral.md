# Deferring rows, so that an epoch does not rewrite every key

## The problem

At 3,000,000 rows/s an epoch of 200 ms has 600,000 rows and rewrote 1.8 million stored entries, 45 MiB on each of three
replicas. [No pace got under 0.7 s](pacing.md), and each further epoch a second cost two cores. Half of those entries were the
groups of aggregates and tops by substation or feeder, which no task looks at between one read and the next. A row is
11 bytes when packed, and it rewrote about 40.

## The options

| | what it needs | why, or why not |
|---|---|---|
| Resident columns, checkpoints and replay | Every operator again, over typed slots. Reads at the owner only, with undo for a minute of `read_epoch`. Replay that is exact to the bit, although backlogs' slices follow CPU time. | By our estimate 330 ns a row, against 500 to 700 for what was built. But failover, history and reads would each get a second path. [replay.md](replay.md) has the trial that lost history. Not built. |
| A lagging pin for large aggregates, with the regions as their queue | No copy of the rows | A write goes to its producer's region, so a read of one key would search every region. With `--mixed` a region's rows touch all keys, so nothing is saved. Not built. |
| Queueing each epoch's partial results | No second pass over the rows | They are 18 MB an epoch by arithmetic, and the rows 6.4. Not built. |
| **Queueing the rows at their key's owner** | A read adds what waits | The queue is view state, so replication, history, backup and failover are as they were. Stored groups keep their layout, so folders of format 1 gain too. **Built.** |

Each of a partition's 64 stripes is drained once in 12 s, at its own moment, so all epochs cost about the same. A checkpoint of everything
in one epoch would have set the p99.

## The tasks that follow a deferred aggregate

Nearly every large aggregate also feeds something in each epoch: a distinct count, an alarm or a rollup. That was the hard part.

| what follows | what it gets at once |
|---|---|
| Whether a group exists | The group's first row, which then does not wait |
| An extreme | A row that beats it. The drain brings it again, which is harmless. |
| A count or sum | Every row, if few reach it. Otherwise the aggregate is not deferred. |
| A rollup | Each epoch's partial results, in memory. They never become letters or entries. |

A filter at the owner finds the first two kinds. It remembers only what it has itself let through, and never reads the store.
So a new owner starts with nothing, and is merely slower for an epoch or two. We first planned exact resident values, but
a miss would then have to read the queue, and late rows miss in every epoch.

## What each change gained

The `profile` example of `views`. Entries and bytes are exact. The machine was shared, at a load of 30 to 130, so its times are left out.

| all 150 views, 600,000 rows an epoch | entries | MiB staged |
|---|---|---|
| The first epoch, which still merges every key | 1,820,000 | 45 |
| Deferring, 17 s into the run | 1,100,000 | 27 |
| Of which the operators after latest rows, which [copies.md](copies.md) cuts | 940,000 | 15 |

| the 131 views that ClickHouse can keep; a quarter of the keys, 112,500 rows an epoch | entries | KiB staged |
|---|---|---|
| A row that a follower sees is merged into every target | 23,800 | 2,100 |
| **It goes only to the accumulators that are followed** | 16,100 | 1,820 |
| The same with a cycle of 6 s | 19,800 | 1,960 |
| The same with 24 s, where most stripes fill first | 15,100 | 1,780 |

The queue is 1,270 KiB of each. A longer cycle gains little more, since late rows and the rollups' own groups are
most of what is left, and it makes each read dearer. Forwarded rows are packed too, and take 13 bytes where they took 50.

## Wrong guesses

- **The rows that followers see are too few to matter.** They are under 1% of rows. But each went to 13 targets, at keys scattered
  over old layers, and those entries were twice the drains'.
- **A view's errors could be judged from its stored groups.** Those hold a subset of the rows that never existed as an epoch, so
  `sum(a) / sum(b)` can divide by zero where the view does not. So we checked such an error with the waiting rows
  before reporting it. That missed the opposite case, an error that only the waiting rows cause, which a read met while the view
  was shown as healthy. A view is now deferred only if its last expressions cannot fail, short of an overflow.
- **A drain needs only the keys of the aggregates that it feeds.** Aggregates that differ in a time bucket share their keys' columns. When only the one
  without a bucket was owed rows, its keys were missing, and the view was suspended. Our tests always had both. An independent check, which drew mixes of views, found it.
- **Our estimates of a row's cost.** In a running node the first stage takes about 750 ns a row, twice what we had added up.
- **Counts of rows could lag freely.** After one large write `system.views` showed none for 12 s, which a test noticed. A queue now starts
  only under a steady load, and an epoch without rows drains more.
- **An extreme that did not change passed nothing on.** Its count changed, so two joins got two equal rows for every substation in every epoch.
- **An 8-core machine could stand in for a quiet 32-core one.** Three nodes saturated it, and epochs took over a second.

## Where the time went

This is before [mirrors](short-epochs.md), which has the figures of a running cluster.

Shares of one profile of the example with those 131 views, before the second change above. Making the rows is left out.

| | share |
|---|---|
| Readers: placing and packing | 5% |
| Owners: every row, for small aggregates, rollups and the filter | 37% |
| Owners: draining, and packing the queue | 15% |
| Owners: stored groups, and the later stages | 22% |
| One replica's merging and checkpoints | 17% |

The first owner's line has a floor of about a third of what it takes: 40 passes over a row at a nanosecond each. Nothing in it stands out.

| weighed, and not built | by estimate |
|---|---|
| Keeping each epoch's partial results of the facts, so that a drain skips them | 40 ns a row, for a second way to drain |
| Adding the facts' cells up by column, without rows of accumulators in between | 30 ns a row |
| Caching what a whole read or a subscription combined | Not needed: a view that is read whole that often is merged in every epoch instead |

## Planted bugs

Fourteen were planted, one at a time. The first tests caught five. Their table had no `shard_by`, so only two of eight views were deferred,
which no assertion showed. With that mended, and tests of corrections to one key and of forgotten groups, they catch ten, in all.
The other four remove a guard that a second one covers, so random runs stay right without it. Each now has a test that fails when it is planted:

| bug | test |
|---|---|
| A correction is judged while its rows wait | `a_correction_of_a_sum_waits_until_its_rows_are_merged`, and two that have extremes |
| A stripe is not held for as long as its group is watched | `no_row_of_a_corrected_key_waits_while_its_rescan_runs_however_long` |
| A queue stays open behind a backlog | `no_row_is_deferred_while_its_stream_has_a_backlog`, which demands the rule and shows no wrong row |
| A map without a count does not follow the existence of groups | `a_map_of_keys_alone_sees_each_new_group_in_its_epoch_though_rows_are_deferred`, on a graph that the planner never makes |
