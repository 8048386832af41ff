# What a new coordinator need not learn again

## The problem

At full size, the loss of a coordinator's zone had cost 10.3 s. Another run of the same build cost 5.75 s for its machine and 4.5 s for its zone, and its logs showed where:

| after the election, which took 1.1 to 1.3 s | the machine | the zone |
|---|---|---|
| An attempt that was given up for a limping machine. It was one of 13 new owners, of 25, though none had died. | 2.3 s | |
| The first epoch, with every owner cold | 1.0 s | 0.9 s |
| Its width, where the old coordinator had reached 0.8 | 0.03 | |
| The second, with the rest of the backlog | 1.0 s | 1.2 s |

## What changed

| change | its own gain |
|---|---|
| The meta group's replicas hear the coordinator's width and slow owners with their news. The first failure does not halve the width, and a cold epoch does not narrow it. | Locally the first width is 0.4 to 0.7, not 0.06, and the backlog takes two epochs, not four. |
| A planned handover falls between two attempts. | The worst restart of each run: 0.9 to 1.5 s, not 1.6 to 2.6. That includes the row above. |
| An owner whose attempt ended without a commit keeps its mirrors and prefilters. | The first epoch stages 0.20 and 0.23 of its limit, not 0.58 and 0.69. It took 0.35 and 0.63 s, not 0.82 and 1.56. |
| An attempt is given up only if it waits for a node that limps. | None that we have seen. It would not have saved the attempt above. |
| A report names the peers that its node has lost, and a new leader does not wait for those. | Up to 1 s of the 10.3. The local runs that we traced had no such wait. |
| A witness campaigns at once if only it can win. | By its timers, 0.3 to 0.6 s. Not measured. |
| A busy region gets the width that its neighbours leave, and not just half. | Not measured. |
| A cold epoch alone sends no owner to rest. | Not measured. |

These are from 18 local nodes with three partitions at 450,000 rows/s, which loads an owner as the fleet does. The machine's load average was 120 to 260. Silence is `SIGSTOP`.
Each figure is one run's worst staleness, which was 0.7 to 1.2 s in calm seconds.

| | the coordinator | then its successor's zone | the worse of two planned restarts |
|---|---|---|---|
| Before | 3.1; 3.5; 4.0 s | 3.3; 3.8; 2.9 s | 2.6; 1.9; 1.6 s |
| Without keeping mirrors | 2.9; 1.8; 2.5; 3.6 s | 3.1; 2.9; 2.6; 4.2 s | 0.9; 1.0; 1.5; 1.0 s |
| Now | 1.9; 2.4 s | 2.7; 3.3 s | 1.0; 1.4 s |

The aims are 2, 3 and 2 s. **A lost zone has gained little here,** since a third of its owners are new whatever the others keep.

## Keeping what an owner remembers

When a coordinator dies, its owners finish their work, and so had moved their mirrors past the last commit. A mirror now gets an epoch's changes when the next one begins.
That adds no work, where a log of old values would copy each change twice. A prefilter does keep such a log, since few rows raise a bar.
An attempt that stops halfway still loses everything. It mostly does so because an owner is gone, and that one's successor is cold anyway.

The test engine loses an attempt in every third epoch. Two tests fail if a prefilter is not rolled back.

## Wrong guesses

- *That mirrors were the cost of a cold start.* What an owner stages stays high for three more epochs, which points to the prefilter: it lets each group's first row through.
- *That the limping machine had no part in the attempt.* We had misread its nodes' ids, and the message of that commit is wrong. It was the slowest owner, probably chosen because the new coordinator knew no slow ones.
- *That a witness can always campaign at once.* In the simulator's first seed the group then went through 130 terms without a leader. It now does so only if its other fellow is gone.
- *That 24 nodes at 150,000 rows/s would show the problem.* The old build lost 1.7 and 2.0 s there. It takes the fleet's load on each owner.
