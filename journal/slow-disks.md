# One slow disk

## The problem

With 500 ms added to each sync of the coordinator's disk, dashboards were 13 to 17 s stale. Two quick disks could commit everything, but a
leader applies an entry only once its own disk has it, and an epoch has about ten such steps in a row. The coordinator relieved a node
only after three slow epochs.

## Options

| option | verdict |
|---|---|
| Apply what a majority has saved | Not built. A checkpoint could then be ahead of the log, which restarts and `recover` rely on not to happen. Unsynced entries would also pile up in memory. |
| Blame a node after one slow epoch | That epoch alone takes 5 s. |
| Have the coordinator order a rest | It may be the slow node itself, and only a tenth of the nodes may rest, for a minute. A second disk that slowed meanwhile would keep its work. |
| **Each node compares its syncs with its peers', and hands over by itself** | Chosen. The times travel in the pulses, and a handover needs no sync from the old leader. |

A node waits for 0.8 s of slow syncs, since new owners start cold and a shorter stall costs less than moving them. It also needs peers that
have synced since its own trouble began: idle peers probe their disks only once a second, and would otherwise look quick during a stall that all share.

A slow node's replicas trail by up to two syncs, so queries prefer the others.

## Result

Three nodes, Halvard's 150 views, 30,000 rows/s, and 500 ms on the coordinator's disk for 25 s. Single runs.

| | stale at the median, s | at worst, s |
|---|---|---|
| Before, release builds at a load average of 10 to 260 | | 13.1 and 16.7 |
| Now, a debug build at a load average of 150: no slow disk | 0.8 | 1.1 |
| One slow disk | 0.8 | 1.8 |
| The next coordinator's disk, at once after that | 1.2 | 2.7 |
| A release build, for 40 s each: no slow disk; one; the next | 0.6; 0.8; 1.0 | 0.9; 1.4; 3.0 |

After the second disk one node did all the work, as the first had yet to get its leads back.

## What is left

If two of a group's three disks are slow, each step still waits for one of them. Only an epoch with fewer syncs in a row would help.
