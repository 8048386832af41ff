# Long queries: keeping their epoch, rounds, and fair turns

Figures are from three nodes on a shared machine with a load average of 60 to 200, and 115 million readings.

## Keeping the epoch

**Problem.** A query that read a keyed table over ten minutes after it began got `72000`. The cluster keeps every epoch since the oldest that is read, and lists epochs for eleven minutes.

| option | verdict |
|---|---|
| Raise the limit | Every version of every view would be kept for hours, at ten a second, and so would every record in the meta group. Not built. |
| Let the horizon stay at one unlisted epoch | The same versions, and overlapping long queries would hold it for ever. Not built. |
| **Each node takes hold of its replicas at that one epoch** | Chosen. A piece and a version of state already keep their files while they live, so neither `meta` nor `cluster` changes. |

The hold is taken when the epoch is five minutes old. Its rows have been flushed by then, so it keeps no tail in memory, and short queries never pay.
It is no stored state: a kill drops it, and backups, splits and `recover` do not see it. Expiry and corrections go on, and the old files stay only while it lives.
`scripts/long-query` was answered at its own epoch after twelve minutes, in one run. It is too long for CI, so nothing there covers this path.

**Open.** A cold object that is merged away meanwhile is deleted by its region's leader, which does not know of the hold. Sealed view state is the same, as far as we know. A node that restarts after ten minutes cannot take the hold again.

## Rounds

**Problem.** A node was killed at nine tenths of a scan, and the query read 2.59 times its bytes. Every task that had traded a lot ran again.

| option | verdict |
|---|---|
| Read only the lost lots again | The dead node's own third is still lost, which is 1.3 times the bytes, and two replicas must then read all of that. |
| Stream a result for each lot | A plan and a partial result for each million rows, also for short queries. Not built. |
| **Rounds that grow with the scan** | Chosen. A scan of under a second is one round, and sends a few bytes more than before. |

A task says which positions its result stands for, and the gateway accepts none twice. That one rule covers failures, repeats, relays and lost handovers, so the ledger of lots' numbers can go with format 5.
Between rounds the regions that are left go to all their replicas, which also spreads one large region.

With half the rows and two cores, a scan of 6.5 s then read 1.12 times its bytes, and one of 2.8 s read 1.85 times. A third run ended before its kill.
The likely cause of the worse one: the kill fell in the first round, and the task that took the dead one's place read a whole round and was refused for a lot that had been traded.
Such a repeat should read one lot only, and leave the rest to the next round. That is not built.

**Open.** Only results that fit in replies are safe. If a node dies with the rows of a shuffle, the whole query still starts again (1.83 times the bytes in 0.4.0). With rounds, the gateway knows what each holding stands for, so it could run just those positions again. The stage that reads them would have to be repeated too.
A round ends when its last lot does, so a plan that takes a minute for a segment leaves cores idle. Rounds have not run on a fleet, where each costs a stage's fixed time.

## Fair turns

**Problem.** One hour of all meters takes 0.05 s alone. Beside 40 long scans it had no answer after 45 s. Scans were judged by their table's size, and admitted in order of arrival.

| option | verdict |
|---|---|
| A scheduler of our own, that polls the least served query first | It must know which tasks can run, and so wrap every waker. A slow client must not keep a permit. Not built. |
| **A class for short scans, on threads with a better niceness** | Chosen. The kernel does the rest, at no cost for a batch. |

The gateway prunes two of its own regions, and takes their share for the table's. Beside the 40 scans the hour then took 0.18 s, and 0.46 s at worst of 30, against 0.14 s alone in that run.
Long scans that wait are ordered by that estimate, with ageing.

**A wrong turn.** A join whose condition merely had an `=` counted as keyed, so endless joins of small tables filled the short scans' turns, and a short scan waited 48 s. Only a real key counts now.

**Open.** A stage is judged by its rows alone, so one with a slow expression or a hot key can still hold a short turn. A short scan's gateway part runs on the threads of long scans.
Those that run share the CPU evenly. Lookups moved from niceness 15 to 9 with the short scans, and the effect of that on freshness was not measured. Limits for a group of roles are not built.
