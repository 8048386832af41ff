# Witnesses

## The problem

At full size a machine lost power, and 50 s later another zone was cut off for 25 s. Dashboards were 37 s stale. The meta group had
one replica on that machine and one in the zone, and a dead replica was replaced only after `replace_after`, a minute. Twelve local nodes
gave 27 s.

We first took this for a matter of the meta group and the partitions, which are few. But a region without a majority stops its producers, and a
dashboard over all producers is then as stale as the outage is long. So every group of the dead machine needs its third vote back.

## Options

| option | outcome |
|---|---|
| Five voters | No help. With 2-2-1, a machine and a zone take three. Seven lose four. It takes nine. |
| Rebuild after 5 s | The vote comes only when the copy ends: 13 s for 1 GB of view state and 56 s for 4 GB, and regions are larger. Every slow restart would set off such copies. |
| Standing learners, one more in each zone | Twice the disks and the traffic, all the time. |
| A voter that has only the log | Chosen. It is ready after a few messages, whatever the size of the group. |

Most of it existed. A replica whose checkpoint is damaged already votes, acknowledges, and leads only to pass its log on. A witness is one more
state of health, and the same checkpoint that mends a damaged replica makes it a full one. Marking it in the replica's id was the first plan. Then a
witness on a node that the placement came to want would have had to leave the group, and give up its vote, for as long as the copy took.

Who is a witness is not logged. Each node works it out from the nodes that are down, and the group's own membership is the record.

On the same twelve local nodes, at 20,000 rows/s on a very busy machine, the worst staleness is now 2.0, 2.1 and 1.7 s. A run of the earlier build between them gave 25.9 s.

## Why a moving partition is as safe

A vote stays in its zone, and only if that zone has no other replica of the group. So each zone has one vote before and after, and a split between zones meets the
same majorities. A cluster without zones gets no witnesses: there, any choice of a node would make some pair of absent nodes fatal that was not before.
Within a zone that trade is made. The group now needs the witness or two others, where it needed the silent node or two others.

## What it does elsewhere

| under | a witness |
|---|---|
| A kill | Opens again from its record, on probation. A crash while it takes a checkpoint leaves it a witness. |
| The loss of a full replica's disk | Has every entry that is not on two full replicas, so the other catches up from it. |
| `recover` | Gives its entries to the surviving replica, as a damaged one does and up to the same limit. It is never itself the survivor. |
| A fill, expiry, `TRUNCATE`, a backup, a restore | Has no part in them. |

## What the tests found

One storm in 2,000 ended with a witness that led for ever. It had dropped entries once the leader and a returning replica had them, while that replica was only gaining
its vote. The leader then came back with an old disk. Now only replicas with a whole vote count.

The test with real processes found that no witness came to be in a young group. Its log still began at the first entry, and appends reached the newcomer before the word to
skip them. They are now held back.

One run of two faults in 400 took 3 s to elect. The last full replica was resting, and left the lead for 2 s to a fellow that was only a witness.
