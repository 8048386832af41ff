# Batching writes once, and flushing in less memory

## The problem

With no views at all, a row of `dense` cost about 700 ns on three nodes, where the whole system should take 550. The aim
for this part was 320 ns, and a write's p99 under 25 ms. **Both are missed:** it costs about 600, and p99 is 37 ms.

Figures are from `tidemark bench --profile dense --seconds 18 --no-readers --no-changes --views work_by_state`, whose
one view reads no stream. They are each thread's CPU time over the last ten seconds or so, in ns a row for all three nodes.

**Even a machine that runs nothing else is not quiet.** One build gave 612 and 780 ns four minutes apart, and every
kind of thread moved together, so we put it down to the host's other tenants. Runs that alternate cannot show a gain of
a tenth. Two clusters that run *side by side* can: where a switch does not touch a kind of thread, the two mostly agree on it
within 3%. Comparisons below were made so, on a 32-core AMD EPYC, unless they say otherwise. They are not comparable with
[the earlier 500 ns](ingest-cost.md), which is from another day's machine.

## Where it stands

Three pairs, of `e9bd11f` and of it with these changes. The first pair was the machine's first run.

| threads | before | after | floor |
|---|---|---|---|
| Gateway | 295, 267, 289 | 205, 190, 209 | 75 |
| Raft | 121, 110, 120 | 138, 126, 135 | 30, with the log |
| Log | 65, 58, 60 | 62, 56, 58 | |
| Segments, and ten empty epochs a second | 358, 223, 247 | 286, 207, 204 | 60 |
| **All** | **840, 659, 717** | **691, 579, 606** | 180, with 15 for scheduling |
| A write's median, ms | 29, 27, 28 | 23, 22, 22 | |
| A write's p99, ms | 109, 47, 54 | 58, 38, 54 | |
| Stored bytes a row | 8.80, 8.79, 8.81 | 8.80, 8.80, 8.79 | |

The new build had [a direct log](log-files.md#a-second-try-and-out-again), which then went, so add at least 10 ns to its log.
Alone on the machine, its p99 was 37 ms. With all the views for 25 s it was 58 ms without that log, against 88 and 68 before.

## Wait once

A patient write waited at three places, each on a timer of its own: 8, 20 and 14 ms. And it woke a cold thread when it
arrived, before any of them. Now a busy node's writes wait once, for a period that goes by the wall clock, so that all gateways
send together. The later steps only linger for the rest of the burst. We did not give those steps fixed times in the period:
a write that missed one would wait a whole period, whereas one that misses a linger costs another sync.

A write can do its waiting in its socket. One thread reads all such sockets once a period, and takes the writes through each
step together. Their data passes through one buffer.

| each beside the chosen build | gateway | Raft | log | all | write median, ms |
|---|---|---|---|---|---|
| Three waits, as before | 287 / 192 | 114 / 128 | 38 / 56 | 650 / 574 | 27 / 22 |
| Not in step, and a buffer for each connection | 208 / 191 | 133 / 126 | 59 / 55 | 590 / 585 | 21 / 22 |
| A period of 10 ms, not 16 | 219 / 201 | 162 / 127 | 76 / 53 | 667 / 588 | 18 / 22 |

- **The thread is the gain, and the period is its price.** With the period and no thread, the gateway took 264 ns in a run of its
  own, against 205 to 222 with it. Raft and the log cost 32 ns more than with three waits. The log threads switch 1.7 times
  as often, so a burst often takes two syncs. Lingers of 4 and 2 ms in place of 3 and 1 cut those switches by a sixth, and added 2 ms
  to the median, in one run.
- **A shorter period does not buy the p99.** Alone on another machine, it was 29 to 36 ms at 10 ms (and 74 in the machine's first run), and 32 at 16 ms.
  We did not find what makes the tail.
- A node with under three writes in a period keeps the three waits. A period would gather nothing there, and the fleet is such a case.
  Its cost was not measured again.
- Only a client that sends a whole `COPY` without waiting is read in batches. One that waits for each statement's answer would
  wait a period for each. It still shares the period's syncs, as Flight does. Neither was measured. `INSERT` could be read in batches too, and is not.

## Wrong guesses

- **"Thirteen writes in a row will find the caches warm."** We expected the gateway to halve, and it fell by 30%. A write still takes about
  230 µs there, of which four fifths are outside the kernel. In a profile from a busy machine, decoding and encoding are a quarter of it, the two system calls
  an eighth, and the rest is spread over hundreds of functions. The machine has no hardware counters to say whether those are cache misses.
- **"Parsing and planning are worth a short way."** The three statements' parsing is 4 ns a row. It was not built.
- **"Walking a row's fields is the cost of decoding."** `130c5f7` checks a row against a pattern instead. Its gain does not show
  in the gateway's total, and it was not timed by itself.

## Segments

A flush decoded each column whole, zeroed another array, and scattered into that. With the sort's arrays it passed over about 400 bytes a row, by our count.
Now a column is decoded 8,192 rows at a time and scattered into memory that all columns share. The sort keeps no arrays of ranks, and leaves alone the
keys whose rows came in order. Flushes that fall due together take turns, unless the tails pile up, so that they use the same memory. The files' contents are unchanged.

A shipment used to be read back from the page cache for each follower, written there, and read back again to be checked. It now goes from
memory to memory, is checked there, and is written once.

These went in together, and their gain is the table's: 16 to 43 ns, and 72 on memory that the machine had never touched. Peak memory
fell by 7 to 16%.

**Around the page cache.** Segments take 26 bytes a row of fresh page cache, for good. On a shared machine that gives free pages back to its host,
clearing those pages was 31 ns a row in a profile. So large segments of a replica that nobody scans are written with direct I/O. On a
machine that keeps its pages, that gained nothing (209 against 212). It stays for machines of the first kind, and because rows that nobody
reads should not push out those that somebody does. The scrub reads directly for the same reasons, and so now sees damage under a cached page.

## What is left

- **Fresh pages follow growth.** In 25 s of `dense` the nodes faulted about 420 pages a second, which at 2 MiB each is about what their
  12 GB of growth takes. So in such a run the cure is to hold less, and not to tune the allocator. Its settings are unchanged.
- Raft's thread is flat too. In a profile its system calls are 38%, and `writev` is the largest of them.
- A run of 300 s without the direct log was not made, so **it is not shown that writes never stall.**
