# One clock for a view with a retention

## The problem

The promise was that a reader ends with what it would hold had nothing been stopped, with exceptions while
anything failed. But [a backlog](backlog.md) is a net difference and has no times. So each fix rebuilt some of
the past: a time for each task, a log of later input, deadlines from a column's lineage, parked changes, thawed
groups, and a mark for readers that might still be wrong. That came to nine files and 1,400 lines. Five wrong
answers and three stalls were still open, most of them made by an earlier fix.

## Options

| option | why not |
|---|---|
| Replay a backlog epoch by epoch | Built earlier: [300 epochs of backlog took 302](bugs/failing_backlog_drops_late_change.md) to catch up. |
| A queue of their own for late rows | Built earlier: [it lost rows](bugs/huge_write_loses_late_rows.md). |
| Judge each row as it enters, and let the verdict travel with it | One new price is late for some joined rows and in time for others, and aggregates are shared. Not built. |
| Keep the promise, and refuse reads of each reader that may be wrong | It keeps all the code, refuses right readers, and one that fails on an expired row never heals. Not built. |
| Stop the view's clock while it or any reader is stopped | Chosen. |

## The rule

The clock moves only after an epoch that has left the view and all its readers caught up, served and without error.
So whenever a change is taken, it meets the time at which it entered, and order no longer matters. Reads use
the same clock, which makes the promise one that a client can check: each reader has what its source showed.

The meta group decides it as an attempt begins, from the last epoch's errors (`catalog/src/clocks.rs`). Partitions
no longer tell each other about times.

## Wrong guesses

- *That a stream's hold could be the clock.* Format 3 gave views such a hold too, but let their rows expire under it.
  Taken as a clock, it would have gone back over dropped changes. The clock is a field of its own.
- *That stopping the time is enough.* A failing view can be given a shorter retention, which would freeze the row to
  blame. So stored rows keep their cutoff while the clock stands.
- *That most of `meta/src/arising.rs` could go.* Entries of format 3 must replay as they did, and a view that was
  stopped before the upgrade may owe expired rows. It stays for those, and decides nothing else.
- *That an upgrade can simply pass on all parked changes.* The reader's running sibling had dropped them, so the two
  ended with 11,111 and 10,111. An independent archive showed that. They stay parked, as they would have.
- *That a failed merge stays failed.* It is not tried again under the same catalog, but starting the clock makes
  another version. Such a merge now waits, twice as long each time.

## Where it meets other things

| event | the clock |
|---|---|
| A kill | It is in the catalog. An aborted attempt decides nothing that the next would not. |
| A fill, a `TRUNCATE`, a merge | Stands from its first epoch. A replacement has the old view's time, so no history arises meanwhile. |
| A backup and restore | A backup does not list its epoch's errors. So every clock stands at the backup's time for the first epoch. |
| `recover` | It follows the errors of the epoch that is kept. Views that are rebuilt count as stopped. A suspended one loses its state and stops no clock, so [the command names it](bugs/recover_does_not_name_suspended_reader.md). |
| An upgrade | Stops at the last epoch if need be. Each reader keeps the earlier time that format 3 had stored for it, and takes its later input. It takes its parked changes only if it fails. It is [fenced](fences.md#late-changes-from-format-3s-backlogs) if any of those is to an expired row. A fill starts over. |

## An independent test

A model that had not written the rule tested it on [random lives](../docs/testing.md#views), which read every epoch and know no view's clock.
Of 12 seeds, 11 failed on 0.2.0: in four a reader differed from what its source had shown, and in seven rows expired under a stopped reader.
All of 150 passed with this rule. They had 229 restores, 99 kills, 292 replacements and 118 truncations, and saw rows expire 2,298 times.

## What it costs

- A suspension changes what readers end with: they count late rows that would have been dropped. Those are real rows, and each counts once.
- Rows outlast their retention, visibly, also during a background merge. Any role that may create a reader can cause that, [for a while](lapsing-holds.md).
- Each stop and start is a version of the catalog, as a stream's hold is. The benchmark's views have no retention.

## In the history check

The check first judged its view by the epoch's time alone, which is wrong after an epoch that leaves the view behind. Accepting any clock that
never goes back would pass one that stands still for no reason. Reading the view at every epoch would miss those that faults hide. So
`system.epoch_errors` lists the views that each epoch left stopped, and the check works out the one right clock from that.

## Is the audit as strict as it was?

A model that had not written it compared `keeping/lives/clocks/audit.rs` with that of release 0.3.0. One thing had been eased. A view used to have to equal its query over all that its source had shown, held rows included.
Since a new view gets no held rows, it now has one start, before which it takes nothing, and the audit accepted any start in a range. A view must keep to one start for life, so that part is sound.

But the range began at the last epoch that had been *audited*, which happens after one step in five, and pauses take up to 1.5 s. A view that wrongly took the rows held in that stretch would have passed.
The range now begins at the last epoch before the view's own statement. Seeds 0 to 14 pass with that. No fault was planted to see it fail.
