# Showing where the time goes

## The problem

The first table of where the fleet's time goes needed a patched build, trace logs from 150 machines, a sampler on each and a script to join them.
No operator could do that, and every redesign needs the table again. `system.slow_epochs` lists only unusual epochs, and only the slowest node of each step.

## Where the figures live

| option | outcome |
|---|---|
| In each epoch's record | Not built. It would add about a kilobyte to every commit, and a stored type. |
| In heartbeats | Not built. All nodes would pay all the time for what is seldom read. |
| In memory, gathered when a table is read | Chosen. The coordinator has the phases, and each node its own CPU, waits and operators. A kill loses that node's figures and nothing else. Backfills, expiry, splits, backups and `recover` never see them. |

The benchmark and the console read only those tables, so whatever they show a user can ask in SQL.

## CPU by kind of work

Threads' names tell replication from clients and scans, but the pool named `node` computes views, merges their state and flushes segments. Those are the costs that we most need apart.

| option | outcome |
|---|---|
| A pool for each kind | Not built. It would change the scheduling that it measures. |
| Add a job's CPU when it ends, and take that from its thread's kind | Not built. A merge of ten seconds would count as `other` and then move, so totals would fall. |
| An account for each thread, charged when it changes its work and when it is sampled | Chosen. A job costs two readings of the thread's clock. |

In a run of `meters` the kinds added up to 140.7 µs a row, where the processes' own totals gave 141.6. That was a development build.

## Naming the slow node

The last node of a phase is not always at fault: in `exchange` it is the one that finished first and waited. So the console adds up, for each node, by how much it was behind the median in the four phases of a node's own work.

We first named a node only by that. But the cluster moves work off a starved node within seconds, and it then holds nothing up. In a trial it cost 9 ms of a 43 ms epoch, and soon nothing, while its threads waited
21 to 79 ms for a core and the others' 0.4. So the page also names a node by its waits alone. A starved node's syncs and round trips are long too, 83 and 46 ms in that trial, so the causes are tried in the order in which one can explain the next.

## Not done

- No cluster of more than three nodes has read these tables.
- A write's own steps are listed only if it is slow, in `system.slow_writes`. The benchmark has the time of the oldest missing write, but not its steps.
- The phases are of the attempt that committed, so the time lost in failed ones shows only in `system.slow_epochs`.
- Operators' figures are totals since they were planned. The benchmark takes differences, but the console does not.
- The bytes that an operator sends to other partitions are not counted.
- The limit that the hardware sets is still worked out by hand.
