# A partition that moves

## The problem

Node 1 was cut off for 8 s. When it came back node 2 was cut off, and nodes 1 and 3 served nothing until node 2
returned, though no process had restarted. Plain Raft would have served.

The cause was our own addition to Raft. [Probation](rejoining.md) needs every voter to agree before a restarted
replica counts, so a dead voter was demoted after 5 s, to let the other two be unanimous. That leaves two voters,
and both are then needed. The simulator could not see it: it demanded progress only once all faults had ended.

## The check came first

`--roaming` runs nothing but partitions and pauses, each beginning the moment that the last ends, and probes every
group from every node of the larger side. It is a separate kind of run, so the storms' seeds are unchanged.

| after | seeds that fail |
|---|---|
| Nothing | 151 of 200 |
| Only a voter that is written off loses its vote | 2 of 200 |
| A request stops waiting for a silent leader once another replica says that it leads | 2 of 1,000 |
| Of two candidates that split a vote, the one with the better log tries again after 0.3 s | 5 of 3,000, bare replication |
| The check leaves out the time spent copying missed entries | 0 of 4,000 |

The second kind was a gateway that waited 1.75 s for a connection to fail, was sent back to the same node by a
stale hint, and waited again. The last kind was no bug in the system. We guessed a stuck checkpoint transfer; the
leader's log of its follower showed steady catching up, at the simulator's one entry for each disk read. Plain Raft
must copy those entries too, so that time is excluded, and only while the hindmost replica is moving toward where
the group stood when the fault began.

## Who is written off

| option | outcome |
|---|---|
| Never demote | One dead node and any later restart stop a three-node cluster until an operator acts. |
| Demote only when a spare has caught up | The same, for clusters without a spare. |
| Keep both: any two that never restarted, or a restarted one with the leader | Unsafe. B and C can elect and commit, B can forget, and then A and B go on without those writes. |
| Demote when the return would be on probation anyway, or after `replace_after` | Chosen. |

A refused connection shows that a process has exited, and a replica on probation counts toward no majority, so
demoting either costs nothing. A voter that the placement no longer wants now also stays until its successor is ready.

## The price

After a power cut or a freeze, which are silent, a second node that restarts within `replace_after` leaves the group
waiting for the first. That window was 5 s and is now a minute. A firewall that rejects looks like an exit, and gets
the old behaviour; nothing in TCP tells the two apart.
