# Replacing a view under its readers, in slices

## The problem

A reader with history keeps its state when its source is replaced, and got all old and new rows in the epoch of the change. For 20,000 groups
with a costly last expression, an unrelated view was 20 to 31 s stale. Views of over 2 million rows, or too large for memory, were refused.

## Options

| option | verdict |
|---|---|
| Let the exchange wait at a gate | The old view's state and expressions leave the plan in that epoch. |
| Keep the old view hidden until its readers have caught up | Another stage in a view's life, for every statement, backup and recovery to know. |
| Queue the difference in the new view's cohort | It would be dropped with an abandoned fill. But later changes must meet those rows in the reader's queue. |
| **Import both views during the fill, into the reader's queue for the new one** | Chosen. It needs only imports and a paused gate. Rows that stay the same cancel. |

The catalog and the log do not change. The two refusals are gone, but for the replay of old entries.

**Imports had no limit in time,** only in entries and bytes, so a new view over a costly one stalled all others too. They now read in doubling
pieces, for a quarter of a task's time.

The case now delays an unrelated view by 0.7 s at most, in a debug build on a busy machine.

## With other features

- **Kills, backups and restores.** The queue and the cursors are view state. A fill that starts again has another cohort, and its first epoch empties them.
  If a restore abandons the replacement, its queue stays unread until the reader's cohort goes.
- **Expiry.** Rows that expire in the queue are left out when the reader takes them. From then on the clock stands still, as for any backlog.
- **`TRUNCATE` and `recover`** restart the fill, or give the reader a new cohort.
- **An upgrade** between the end of a fill and its next epoch leaves no queue. Nor has a reader that is served from that same epoch. They get the rest at once, as before.

## Finding the next such step

A debug build counts the stored entries that each task scans, and fails one that passes half a million, beyond 16 for each row of its input,
without asking its meter or having been given a count. A rule that every task has a gate would have been no use: the rescan's gate came
with a count, and an import has a count and no gate.

Steps outside tasks are not watched. By reading, these still follow the size of a view: building a mirror, and looking for the errors of a deferred
aggregate. So does a large change to the part of a costly view that an import has already passed.
