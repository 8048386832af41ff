# The baseline

Later versions are measured against `1c9e291bbb2314129f45edcca6fbdc731e1f0198`, tagged `baseline`. It
is the first commit on which we saw the whole workload run valid, with the demo, the `kill -9` tests
and the seeded comparison of views. It has faults that were found later, and one healing test of its
own failed once by racing a node's start. Its folders do not open in later versions.

## Figures

`tidemark bench --profile dense --rate 1000000 --seconds 300`, release build, on a 32-core AMD EPYC
virtual machine that ran nothing else. All three runs were valid, with no epoch retried.

| run | freshness p50 | p99 | worst | write p99 | epoch p50 | CPU-s for a million rows | peak node | bytes a row |
|---|---|---|---|---|---|---|---|---|
| 1 | 1.19 s | 7.97 s | 9.78 s | 3.07 s | 613 ms | 8.66 | 6,668 MiB | 11.8 |
| 2 | 1.07 s | 1.60 s | 1.75 s | 42 ms | 555 ms | 8.07 | 6,545 MiB | 11.8 |
| 3 | 1.08 s | 1.62 s | 1.85 s | 44 ms | 559 ms | 8.14 | 6,458 MiB | 11.8 |

In the first run writes stalled for seconds, and we do not know why. It was the first to write to a
fresh disk, straight after two builds. [A likely cause](ingest-cost.md#stalls) turned up later.

On a 32-core machine that other work kept busy, single runs of 60 s, both valid:

| | freshness p99 | CPU-s for a million rows |
|---|---|---|
| `--profile small` | 1.24 s | 55.6 |
| `--profile small --mixed` | 1.31 s | 51.8 |

A five-minute `dense` run there, at a load average near 70, filled the disk. Writes were refused with
`53100` for a while and p99 freshness reached 49 s, but every answer was right.

## Where the CPU goes

The aim is under 0.9 CPU-seconds for a million rows at 3,000,000 rows/s, so we are far off. The
parts' own measurements add up to only about 2, and we have not explained the rest. A profile of eight seconds of the same run,
at `7f5fb19`, is flat:

| share | what |
|---|---|
| 27% | The kernel. Waking and switching threads is 11% by itself. |
| 19% | Functions of `dataflow` |
| 10% | The C library: copying, comparing and clearing memory |
| 10% | `state` and LZ4 |
| 4% | `storage` |

By thread, analysts' scans are 9% and client connections 9%.

An epoch stages about 65 MiB of view state at 1,000,000 rows/s and 84 MiB at 3,000,000, and each
replica logs, checks and merges all of it. Most of the cost therefore belongs to the epoch, not to the
row. The first thing to try is to stop replicating state every epoch, and replay it from the pins.
