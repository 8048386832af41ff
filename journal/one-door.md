# Every transaction ends in one place

## The problem

Seventeen scripts against 0.3.0 had one kind of cause. Each path kept its own flags for whether a write was saved, named and had its turn, and some forgot one.
The options below were weighed by reasoning. None was timed.

## Errors

A transaction is `Open`, `Sent` or `Committed`, and that alone chooses an error's code.

| for a lone write with `RETURNING` | verdict |
|---|---|
| Send the rows, and then commit, as PostgreSQL does | After a conflict the statement could not be run again, as its client has seen the rows. |
| **Commit, and give `40003` for any later error** | Chosen. The message says that it is committed. |

## Names that are set apart

A lone `SET write_id` names the connection's next write. That is a fixed part of the interface, and right on a connection of one's own.

| option | verdict |
|---|---|
| Refuse it | The only rule that is safe with every pool. It stops every program that names its writes so, and most of those are sound. |
| Report "in a transaction" while it waits | Drivers would skip their `BEGIN`. |
| Put the name in a setting that poolers carry along | PgBouncer is thought to skip long values, and the write would then have no name. |
| **Put a short mark there, and refuse when name and client part** | Chosen. It is `DateStyle`, since programs read `application_name` back and set it again. It does nothing for a pool that tracks no setting. |

| for a batch that a driver splits | verdict |
|---|---|
| Refuse any unnamed write after a repeat | It stops a sound program that repeats one write and goes on to the next. |
| Give the later parts names of their own | A new write could be dropped in silence. |
| **Record that a write followed the name, and refuse the next time** | Chosen. The record is an empty write under a derived name, so nothing stored changes its form. |

## Turns

The commit waits for the turns of all its tables before it takes any lock. Waiting inside the node's save would cover every caller,
but a commit with definitions holds locks by then, for which the holder of a turn may be waiting.
