# How the log writes its files

## The problem

Under `dense` each node appends about 130 MB a second to its log, and every append took fresh pages of the
page cache. Staging an epoch's view state took over a third of the epoch. And writes seemed to stall for seconds.

All figures are from a shared 32-core virtual machine at a load of 20 to 170. Its one disk has ext4, mounted with
`discard`. The disk's speed varied more than twofold from minute to minute, so CPU is the steadier measure.

## The floor

Three threads each wrote 256 MiB, and synced after each 4 MiB. Three rounds:

| | MB/s, all three | CPU, ns a byte |
|---|---|---|
| Through the page cache, to new files | 844, 1,073, 1,262 | 0.59, 0.55, 0.56 |
| Direct, from ordinary pages | 662, 738, 950 | 0.22, 0.21, 0.21 |
| Direct, from huge pages | 1,054, 1,098, 2,155 | 0.12, 0.10, 0.09 |
| **The same, into old files that were zeroed in place** | 1,129, 1,085, 2,417 | 0.11, 0.10, 0.08 |
| The same, over old contents | 1,228, 1,760, 2,929 | 0.10, 0.06, 0.05 |
| That, while 1.6 GB is deleted | 883, 1,049, 1,169 | 0.09, 0.06, 0.08 |

- The page cache has a bad case too. In an earlier round, whose pages had long been free, it took 4.0 ns a byte and gave 547 MB/s.
- **Direct I/O alone is slower than the page cache.** The device takes 254 pieces of memory in a request, which is
  1 MB of ordinary pages. So the log's buffer asks for huge ones.
- Zeroed files are hardly quicker than new ones. What recycling gains is that nothing is deleted.

An epoch puts about 60 MB on each of three nodes. On one disk that is 75 to 165 ms, whatever the code does.

## Options

| question | chosen | not chosen |
|---|---|---|
| The partial block at each end of a sync | It goes through the page cache. The files keep their bytes, and the marker after a sync is with the kernel at once, as before. | Padding changes the format, and each marker would be a trip to the disk before the acknowledgement. |
| A recycled file's old contents | They are zeroed with `fallocate`, off the write path, which writes no data. Recovery is unchanged. | Writing over them is quicker: see the table, and 0.4 against 0.6 to 0.7 ms for a sync of 64 KiB. But the engine signs only a batch's footer with the file's number, so a tear could join a new footer to old entries whose checksum holds. That needs a new format. |
| Who recycles | Our file system under the engine, which can give the room back. | The engine keeps a fixed number of files until it closes. |
| A full disk | Bytes wait in the buffer only if their room is allocated. | Otherwise the error would come from a sync, where the engine panics. |

Only the chosen ones were built into the log. The others were measured as above, or reasoned.

## What it gained

`tidemark bench --profile dense --epoch-interval 300ms`, for 12 to 26 s, at `a1bc4fa` without and with the change.
All runs were valid. Staging is the owners' median time less their median time to compute.

| | before | after |
|---|---|---|
| The `log` threads' share of a profile | 4.5% | 2.5% |
| Staging at ordinary priority, ms | 165, 225 | 116, 173 |
| Staging at real-time priority, ms | 175 | 180 |
| Freshness p99 at ordinary priority, s | 1.74, 1.43 | 0.99, 1.64, 4.61 |
| Freshness p99 at real-time priority, s | 2.19 | 1.13 |
| The most discarded in a second of the 26 s run, other work's included | 3.0 GB | 1.0 GB |
| `--profile small`: write p99, ms; CPU-s for a million rows | 46; 72.1 | 44; 71.9 |

**The CPU gain is clear, and the gain in time is within this machine's noise.** In the run of 4.61 s, reading took
four times as long as usual, and on the node that was traced no sync took over 15 ms. So we put it down to other work,
and left it out of the staging row. Direct I/O and recycling were not measured apart in the product.

Staging is near the disk's floor, so only fewer bytes would shorten it much. Two things are left as they were:

- A small write still shares its sync with one large batch, and may wait for one more. A batch's data took 3 to 4 ms
  at the median, and 8 to 11 ms at p90.
- The `raft` thread checks and copies view state as it applies it. Clearing fresh pages is over a quarter of that thread.

## Stalls

**The second workload's were its client's.** We timed each step of its producers, in a run whose slowest write
was reported as 5.48 s. No write took the server over 0.35 s. But each of 24 Python threads made its next rows between
writes, which took up to 0.3 or 0.4 s of a period of 0.25 s, as they share one interpreter lock. A write is late by when it was
due, so the lateness grew by about 0.2 s a second. The script now makes all rows before the clock starts.
This is no gain of the server. One binary, from before the change above, gave:

| | freshness p99, s | slowest write, s |
|---|---|---|
| Rows made between writes; 20, 14 and 28 s | 5.48, 0.51, 5.07 | 6.41, 0.54, 5.48 |
| Rows made beforehand; 20 s | 0.21, 0.21 | 0.08, 0.13 |

A first try made its rows a second too late, and is left out: it gave 1.59 and 1.20 s. The third workload shares
that client, so its earlier freshness figures are suspect too.

**Some came from how we measured.** To get ahead of other work we ran the benchmark at real-time priority. A separate
writer of 4 KiB then met syncs of 50 to 120 ms in most seconds, and now and then one of 0.92 to 0.95 s. At ordinary
priority its worst in most seconds was 10 to 40 ms. A sync needs the kernel's worker threads, and real-time threads
can keep those off a core for 0.95 s. That fits the figures, but we did not trace the workers.

**[The 42nd second](freshness.md#what-that-run-showed-next) is still not proven.** A purge had the disk discard 7 GB over
three or four seconds. No single sync waits long for that, which is why the earlier test cleared it. But the table shows
that the disk loses 30 to 60% of its speed meanwhile, and staging is bound by that speed. Purges no longer delete.
We made no run long enough to reach that second.

## Taken out again

Everything above was measured on a busy machine. `d9a3baa` has this log (`0d611d2`) and [archives](archives.md) (`ded91e6`), and was
then run on a quiet one: `dense` for 60 s at default settings, alternating with 0.1.0.

| | freshness p50, s | p99, s | write p99, ms | CPU-seconds for a million rows | largest node, GiB |
|---|---|---|---|---|---|
| 0.1.0 | 1.02, 0.88, 0.87 | 1.72, 1.69, 1.59 | 148, 143, 143 | 2.69, 2.23, 2.12 | 5.2 |
| `d9a3baa` | 0.62, 0.71, 0.61 | **2.83, 3.37, 2.35** | **737, 967, 836** | 2.85, 2.67, 2.74 | 3.1 |

Writes stalled. With 1 s epochs one run was not even valid, as the views fell behind. Over 30 s the p99 was 1.99 s and the CPU 2.73, where
`c6d9180`, which has neither change, had 0.83 to 1.13 s and 3.2. So the two do save a seventh of the CPU and a third of the
memory, and cost the number that matters most. Both were reverted.

**We do not know which of them stalls, or why.** `c6d9180` ran on another machine of the same kind, where 0.1.0's writes were quicker
too. On a third, `d9a3baa` had a p99 of 1.15 and 1.14 s and no stalls. A later comparison there, with and without archives, was
swamped by noise: 1.88 s with, and 2.37 and 2.18 without. A guess is that the page cache hides a virtual disk's slow first write to
each block, and direct I/O does not. The next step is each commit by itself on a quiet machine, for 300 s.

**The lesson** is that a change to how the disk is used cannot be judged on a machine whose disk and cores are shared.

## A second try, and out again

`163de3f` is a simpler direct log, with no recycling. A sync is one write of whole blocks, padded with the zeros that the file
has there anyway, so the format stays. Only the marker goes through the page cache. A loop that synced 340 kB every
5 ms, on a shared machine, chose that form:

| | CPU, µs a sync | time at the median, ms |
|---|---|---|
| Through the page cache, in 16 writes; in one | 831; 845 | 1.8; 2.0 |
| As `0d611d2`, with both ends through the page cache | 598 | 1.6 |
| **One direct write, and the marker** | 378 | 1.1 |
| One direct write over old contents, without a marker | 257 | 0.8 |

This time it was compared by itself, by a temporary switch, on machines that ran nothing else. Both sides gather a sync into one write.

| | direct | page cache |
|---|---|---|
| Rows alone, side by side: `log` threads, ns a row | 52 | 62 |
| `dense` for 25 s: `log` threads, ns a row | 102 | 126 |
| write p99, ms; freshness p99, s | 82; 0.77 | 58; 0.74 |
| `dense` for 30 s, on another machine and an earlier engine: write p99, ms | 262, 88 | 68, 68 |
| freshness p99, s | 2.53, 1.10 | 0.92, 0.95 |
| `dense` for 300 s: write p99, ms; freshness p99, s | 573; 2.92 | not run |

The last three rows prove little by themselves. The run of 262 ms was its machine's first to touch 12 GB, the four runs of 30 s differ in how
writes were batched, and in the long run a node grew to 8.8 GiB. But direct I/O was worse in every comparison with views, for
the second time, and it saves under 1% of a run's CPU. So it is out. **Why it is worse is still not known.** With rows alone it is not
(39 ms against 40), which points to the large syncs of view state. It is worth another try once those have left the log.
