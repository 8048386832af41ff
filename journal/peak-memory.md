# What a busy node's memory is made of

## The problem

In 180 s of `dense`, the largest node peaked at 5.8 to 6.1 GiB, where 0.2.0 had 4.6 to 4.8. No cap was passed: by default each of three nodes gets a fifth of that machine,
which is 25 GiB. The figure is the kernel's peak of resident memory. So it includes what the allocators have freed, which they keep until two thirds of the cap.

## What we found

A throwaway build counted live bytes in the allocator, and sorted every layer of view state by what holds it. It ran `dense --nodes 1 --rate 1000000 --seconds 110` once,
on eight cores of a busy machine. One node has the same twelve partitions as each of three. It made about four epochs a second, each nearly as wide as at the full rate, which makes ten.

| after about 90 s | layers | MiB |
|---|---|---|
| History: layers from the log of 1 to 32 KiB, which the log's files have too | 122,000 | **700** |
| The same, of under 1 KiB | 183,000 | 139 |
| History: merged layers that only its [shortcuts](linked-history.md#options) hold, the one version in 32 that stays as it was | 9,300 | 415 |
| The rest of history | 11,500 | 99 |
| The newest eight versions | | about 570 |
| Unflushed rows | | 60 to 120 |
| All else that was alive | | about 550 |
| Resident but not alive: the allocators' free space, stacks and the program | | about 1,000 |
| Resident | | 3,530 |

Only layers of 32 KiB or more left memory while there was room. That limit dates from when a layer had to be written in order to leave. The others stay for the whole
`epoch_history`, so their memory follows the number of epochs in a minute, as does that of the shortcuts. We infer that this is why a node which stalls less takes more. 0.2.0 was not profiled.

**Wrong guess:** that [flushes which wait](congestion.md) keep too many rows. Those were a few percent here. A slow spell at the full rate may make them more, which this run does not show.

## Options

| option | verdict |
|---|---|
| **Layers of 1 KiB or more leave once they are 48 attempts old** | Chosen. Nothing is written for it, and it is part of a pass that was there. It starts at 512 MiB of view state, as that did. |
| All layers leave | A tenth more gain, for two and a half times the layers to read from disk. Not built. |
| Small layers leave at once | A query or subscription that is a second late would wait for the disk. Not built. |
| Older shortcuts go | It would free up to 415 MiB here. But a read of an old epoch would visit up to 384 layers on disk, in place of 32. They already go when memory is short. Not built. |
| The allocators give memory back sooner | [Each epoch would fault it in again](hot-memory.md). Not tried again. |

That pass now also spares the layers of the newest eight versions, and not only of two, since an epoch or a dashboard may still be reading those.

## What it gains

Two pairs of `dense --nodes 1 --rate 600000 --seconds 110 --epoch-interval 250ms --analysts 0`. Each pair ran side by side on the same eight cores, at a load of 70 to 140. All four runs were valid.
Every 10 s a client also read six views at an epoch of 30 to 40 s ago, and got the rows that it had got then.

| | before | after |
|---|---|---|
| Epochs | 423, 314 | 423, 315 |
| Peak, MiB | 3,651, 3,350 | 2,920, 2,906 |
| View state at its most, MiB | 1,889, 1,563 | 1,317, 1,135 |
| CPU-seconds for a million rows | 4.07, 3.57 | 4.05, 3.60 |
| Freshness p99, s | 0.92, 1.76 | 0.89, 1.54 |
| Reading `band_voltage_by_minute` at the old epoch, median ms | 25, 71 | 64, 79 |
| Reading `substation_sags_by_hour` there | 930, 1,330 | 1,100, 1,710 |

So reads of old epochs pay for it. The gain should grow with the rate of epochs, to about 1.5 GiB at ten a second. These runs did not measure that.

Three nodes at 250,000 rows/s, with one killed and restarted, peaked at 3,072 MiB before and 2,452 after. Those ran in turn, once each, and were valid. They took 11.3 and 12.4 CPU-seconds
for a million rows, in 364 and 384 epochs. An earlier such run of the new build was not valid: the shared disk filled up, and writers got `53100`. Its answers were right.

At the full rate the peak is now [about that of 0.2.0](figures-of-0.3.md#streaming-into-views).
