# Epochs on full disks

## The problem

Only an epoch makes room: it commits a `DROP`, and moves the time by which rows expire. With under a quarter of the free-space limit left, a
group takes only entries of up to 4 KiB. An attempt that was refused was followed by one without rows, but that could be too large as well.
Independent tests found three ways: [many regions](bugs/many_regions_stop_drop_on_full_disks.md), [a view of `now()`](bugs/expiring_view_stops_drop_on_full_disks.md) and
[deferred rows](bugs/deferred_rows_stop_drop_on_full_disks.md). The code showed more: a backlog's slices, an import, the sweep of a view's expired rows, and the reports of many views.

## The rule

An attempt without rows that finds the disks full is followed by one that *lacks room*. It does only what right answers demand, and the meta group always takes its commit.

| work | in that attempt |
|---|---|
| An operator that follows `now()` | Its gate is paused, as for a suspended view. Its views are behind, and say so. The threshold before it stays. |
| Backlogs, imports and sweeps | They take no slice. |
| Deferred rows | They wait, unless some task would now see more of their aggregate than when they were deferred, or a sum is near its type's limit. |
| The commit | It has no empty pins, and names a view that is behind once. One without pins is taken at any size. |
| Entries in flight as the disks filled | A full follower takes them, if no majority has room and it has all that is committed. |
| The owners | They stay. An attempt that finds the disks full blames no node. |
| Flushes, merges, spills, checkpoints and copies | They leave an eighth of the free-space limit to the log. A checkpoint that frees more than it writes may use that too. |

Nothing new is stored. A paused gate and a waiting queue are states that kills, fills, `TRUNCATE`, backups and `recover` already meet.
Commits of formats 1 to 3 are replayed under the old rule, which demands every pin.

## Options

| option | result |
|---|---|
| A limit of 1 MiB | The three cases held, but nothing bounds the sum. With 10,000 rows a second leaving a view, half of the last 20 MiB went in 30 s. |
| Holding the time still | Not built: rows would not expire. |
| Pausing views in every attempt without rows | Not built. It saves a failed attempt, but a small view of `now()` would stop answering although its changes fit. |
| The rule above | Halvard's 150 views stage 180 bytes a partition for 400 s of time, and five are behind. Dropping any of 13 views beside deferred rows stages no changed entry. |

As a check, we put such an epoch before most others in 68 tests of `views`. No view was wrong. Two tests failed on what the extra epochs change:
three epochs with rows in a row, and a note of fatal work that the extra one was not given.

## What went wrong

- The test of deferred rows still failed in one run of seven. That run kept no log. Reading found that a large entry can reach the leader's log just before its followers
  fill up, and then blocks every small one after it. A test in `replication` shows that stall; that it was this run's cause is inferred. Seven later runs of seven held.
- Each partition reported each view that was behind, so by a count of its fields a commit for 100 views and 12 partitions had over 100 KB. They are now folded, and such epochs are a second apart.
- We took those commits for the reason that expired segments stayed in a new test. The test had forgotten that `epoch_history` keeps them for a minute more.

## Taken back once

The first build (`4340817c`) failed its own test in one whole run of CI: `DROP` got `40003`, "cannot stage changes", and the nodes had no byte left. There were two faults.

- **Blame moved partitions to a replica that was behind.** Disks do not fill at one moment, so the first node misses some large entries, and cannot fetch them.
  The coordinator suspected each owner that reported full disks, and so came to that node by the third attempt, the very one that needs no room.
  It failed for another reason, and all began again with rows. With disks that fill two seconds apart, the old code gave that error at the first try. Filled at once, it did not.
- **Checkpoints took the last byte** a minute after the last write. We guessed first that this was the cause, since the failed run's logs were full of it. But a minute is
  also how long `DROP` waits, and the test failed again once this was mended.

The test now fills one disk first, and drops a table both at once and after every replica has tried to save. The cases of 1,000 regions, of a window that empties, and of deferred rows each have a test on real nodes.

## Drawing room

The rule above took for granted that a disk fills slowly. [Views' changes](bugs/views_changes_take_the_logs_last_room.md), a backfill and a split each took its last byte between two looks.
So a node now counts entries as it takes them, and a proposal must fit what its replicas say that they can spare.

| option | result |
|---|---|
| Looking more often | Not built: one proposal can be larger than what is left. |
| Followers refuse what does not fit | Not enough alone. The entry would stay in the leader's log, before every small one. |
| Counting a partition's entries once | Not built. By reading, a log that fills the disk leaves no room for the checkpoint that would free it. |
| Counting them twice, and saving early when room is short | Chosen. |

## What is left

- The log's last room is not endless. With 100 views behind it takes a commit of several kilobytes each second, so by arithmetic 128 MiB last for some hours.
- A view's own expired rows are hidden, but deleting them takes room.
- A definition that must store much in its own epoch still stops epochs until there is room, such as a view over deferred rows that is created on full disks.
  By the 180 bytes above, so would about a hundred different `now()` filters that pause at once. Neither was run.
