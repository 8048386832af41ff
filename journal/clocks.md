# Clocks: two times for an epoch

## The problem

An epoch had one time, the median of the nodes' clocks, and it never went back. Two scripts showed what that cost:

- A node that started with its clock 30 days ahead expired a row with a retention of 7 days, for good.
- To guard running nodes, each doubted a jump of its own clock for an hour. So after a true jump of ten minutes, as when virtual
  machines are paused, `now()` was ten minutes behind.

## What no server can tell

Stop a cluster at time T. In one run, start it at T + 30 days. In the other, start it at once, with every clock 30 days ahead. The
folders are the same, the monotonic clocks have restarted in both, and so every later reading and message is the same. The first run
must serve, with `now()` at T + 30 days. So the second does too. And the first must delete its expired rows at some point, so the
second does at that point, if its clocks are still wrong. All that is left to choose is that point, and what happens before it.

## Options

| option | why not |
|---|---|
| Epochs wait after a long step, until an operator accepts it | A cluster would not return from an outage by itself. |
| Believe steps of up to a tenth of the shortest retention | At 90 days, an error of nine days deletes nine days of rows. |
| Hide rows by `now()`, and delay only their deletion | Hiding cannot be undone either. A `DELETE` misses the hidden rows, a backup or a new view goes without them, and a view drops late changes to them. |
| Delay expiry, but let `now()` never go back | No row is lost, but after a mistake of ten years `now()` stands still for ten years, and every view of the last hour stays empty. |
| Doubt a leap for as long as it is long | After an outage of a month, a table with a day's retention would grow for a month. |
| Let expiry catch up at twice the speed of time | Wrong clocks would delete rows early from their first second. |
| Start the wait again at each new leap | A cluster that is stopped every night would never believe any. |

## The rule

A *leap* is time that the clocks show and that no coordinator saw pass. `now()` follows it at once, and goes back if the clocks do.
Everything else goes by a time that leaves the leap out until the cluster has run with it for a day, or until
`ALTER SYSTEM ACCEPT CLOCK`. A coordinator believes a step of up to 5 s at once, and in its first minute one of up to a minute, so that elections and quick restarts leave no trace. The
day and the minute are judgements, not measurements.

In the code that second time kept the name `pinned_at`, though users see it as `trusted_at`. About fifty places rest on its never
going back: retention, holds, fills, deadlines of corrections, truncation. Only SQL's `now()` and an epoch's age had to move to
the new time, and a place that was overlooked errs on the safe side.

Each `Begin` carries the coordinator's term and how long it has led, so the meta group works out both times from its log
(`meta/src/leaps.rs`). Each node's watch on its own clock is gone, and with it the suspicion that a jump could pass for a
correction when reports were late.

A filter by `now()` could already move either way. It now forgets a row only once the trusted time has passed it. Write names and
old epochs needed nothing: they expire by the time for which the cluster has run.

If a wrong leap was believed and the clocks then return, both times stand still. A row that has expired by that time, and not by the
clocks, would be acknowledged and never shown. Its write is refused.

## Where it meets other features

| with | what happens |
|---|---|
| A kill or an election | The leap and its wait are replicated state. The time without a leader is not counted. |
| A fill, a hold, `TRUNCATE` | They go by the trusted time, so a new view gets the rows that the table shows. |
| Backup | It has the rows that the table shows, and both times, since views' state is of its `now()`. |
| Restore | The new cluster believes the clocks that it was founded on. Its time is never before the backup's trusted time. |
| `recover` | The new epoch keeps the newest known epoch's times. The time of the halt is a leap like any other. |

## Costs

- After an outage of over a minute, rows outlast their retention by its length, for a day. They are shown, and take disk space.
  A filter by `now()` keeps its rows that much longer too.
- A table that is created during that day is late in the same way.
- A jump of between 5 s and a minute is believed at the next election, and then expires rows that much early.
