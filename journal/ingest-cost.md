# What a write costs, from the socket to Parquet

## The problem

At 3 million rows a second the whole system may spend about 900 ns on a row, and we gave the write
path 350 of them, three replicas and flushing included. The parts' own timings came to about 300. But
with the views dropped, a real run still took 1,800 (on a busy machine, with several epochs a second).
It switched threads 64,000 times a second, for 2,400 writes. Waking and switching was a fifth of the
profile and `fdatasync` 8%. So most of the cost belonged to the write and not to the row.

## Where it stands

`tidemark bench --profile dense --seconds 28 --no-readers --no-changes --views work_by_state`, whose
one view reads no stream. Release build of `a09e2b2`, on a 32-core AMD EPYC that ran nothing else. The
variants were switched by temporary patches. Three runs each, all valid.

| | CPU-ns a row, all nodes | write p99, ms |
|---|---|---|
| **Binary COPY** | 647, 498, 492 | 56, 47, 48 |
| Flight SQL | 560, 585, 599 | 47, 48, 49 |
| No write waits for company | 1,004, 1,013, 1,037 | 17, 20, 22 |
| Each replica encodes its own segments | 665, 689, 689 | 49, 50, 55 |
| Two threads for clients, not 32 | 516, 535, 539 | 47, 48, 50 |

The 647 was the machine's first run ([below](#stalls)). **We are at 500, not 350.**

The next table is from profiles of the two later COPY runs. A floor is our estimate, not a
measurement: the bytes that the step must move, at the 0.1 ns a byte that the kernel's copy from the
client's socket took. No floor counts a write's fixed costs, since enough batching would remove them.

| step | ns a row | floor | bytes a row |
|---|---|---|---|
| Copy from the client's socket | 8 | 8 | 88 |
| Decode COPY | 31 | 9 | 88 |
| Encode (timed by itself) | 14 | 5 | 50 |
| The rest of the client threads: three statements, two replies, wake-ups, allocation | 150 | 0 | |
| Forward, replicate and apply, on three nodes | 91 | 6 | 11.3, sent and received 2.7 times |
| Three logs, written and synced | 52 | 3 | 11.3, three times |
| Sort and encode a segment, once (timed by itself, with its syncs) | 55 to 62 | 10 | 50, read and written |
| The rest of the background threads: shipping, checking, checkpoints, empty epochs | 110 | 7 | 9.4, sent and received twice and written three times |

What is left is flat. Outside decoding, no function of the client threads takes over 11 ns, yet a
write spends about 190 µs there on work that mostly does not depend on its rows.

## Fewer hops and messages

- Replication ran as tasks of a 32-thread runtime, so a frame woke a thread to read it and often
  another to handle it. It now has one thread, with its sockets. A proposal that is forwarded
  arrives on the same thread.
- Every commit cost each follower a second append and a second answer. Now the news rides on the next
  frame. A follower whose reader is waiting asks for it.
- The listener answered the first bytes of any call with a pong, which doubled the packets back on a
  connection that is used once a second. It now waits until it has been silent for 500 ms.
- Two nodes' Raft messages share one connection, so that TCP's acknowledgements ride on the answers.

These went in together with the next section's change, and were not measured one by one.

## Waiting for company

Group commit by "whatever queued during the last sync" batches little on a disk that syncs
quickly. Waiting longer halves the CPU, as the table shows. But a fixed delay is ruin for a client
that sends its next write when the last is answered: 2 ms would become 20. Waiting only when other
writes are in flight does not help eight such clients.

What tells the two kinds apart is whether the writer pauses. So a producer earns a quarter of each
pause, and a write that may wait costs it 20 ms. The waits are rate limits and not delays: after a
quiet spell a write goes at once.

**A wrong guess.** We first judged by the connection. Then the benchmark began to pool connections, as
real clients do, and no connection ever paused. Batching was silently off, and only the count of
thread switches showed it. The producer's name is what keeps the rhythm.

## The fleet's shape

24 nodes and 480 regions on one busy machine, 1,920 writes a second of 62 rows, logs in memory. One
short run each, so differences under a tenth are noise. CPU-µs a write:

| | replication | log | clients | all threads |
|---|---|---|---|---|
| No write waits | 760 | 210 | 300 | 1,490 |
| Waits of 8, 12 and 10 ms | 630 | 100 | 320 | 1,270 |
| Twice those | 540 | 70 | 330 | 1,170 |
| The first waits, and the replication thread sleeps so as to wake at most every 4 ms | 520 | 90 | 330 | 1,190 |

We chose 8, 20 and 14 ms. A node of the fleet leads 80 writes a second, so there is little to gather
within any wait that a 100 ms acknowledgement allows. A write still takes about six messages, and
`writev` is a quarter of the replication thread. Sleeping halved that thread's wake-ups, but would
delay commit records too, for 6% of the CPU. Not built: sending to only one follower at once, and to
the other with the next frame, which would save two messages of the six but lose the faster of two disks.

## Encode once or on each replica

Both were built. Each replica encodes for itself up to `05d7386`, and `e5c28fd` ships.

| | each replica | once, and shipped |
|---|---|---|
| CPU, as above | 690 ns a row | 500 |
| Between nodes, for each follower | 11.3 bytes a row | 20.7 |
| Killed for 3 s at full rate, then start to ready; three kills on a busy machine | 1.0, 0.4, 0.3 s (at `49ccb4c`) | 0.6, 0.3, 0.3 s (at `a641693`) |

Shipping won for large flushes. It does not go through the log. The leader offers the files of a stretch,
and a follower swaps them for the same stretch of its tail. Nothing waits for that and nothing rests on
it, so there is no new way to fail: a follower that gets no offer encodes for itself when it is twice overdue.

In the fleet a flush is 15,000 rows, and a machine's network may cost a core for a few hundred Mbit/s,
which is over 100 ns for a row's 9 bytes, more than encoding it. So flushes under 262,144 rows are not
shipped. That line is reasoned, and was not measured on such machines.

## Smaller and cheaper segments

ClickHouse stores these rows in 8.9 bytes with its best codecs. We took 11.8, then 9.4, and **now take 8.8**.

| | before | after |
|---|---|---|
| Row identity | 2.1 | 0.25 |
| Three small codes | 1.2 | 0.65 |

A row's number in log order is a random permutation once rows are sorted, and cannot be compressed. But
nobody needs ordinals to be in the order of arrival, only to be the same on all replicas. So they are now
*defined* as the sorted order within a part, and the file says only which part each row is from, in runs.
The price falls on corrections: a scan that needs ordinals counts through that whole column, and sorts
the tail's parts. Sorting each write at the gateway would have done the same, at a cost for every row.

Parquet has no plain bit packing, but a dictionary of every integer in a column's range is just that, and
needs no hash table. PyArrow 27 reads the files.

The last half byte needs an entropy coder for time, current and power, which are 6.25 bytes together.
We first left it out, because it costs CPU on every flush and every scan. It came later, and only for
columns where packing wastes much: packing gives every value the width of the widest, and Zstandard's quickest
level, with a code for each byte of the values, does not. That took 9.41 bytes to 8.79. Its three largest symbols are
0.6% of a profile of `dense`. The table below is from before it.

| `examples/costs.rs`, side by side | before | after |
|---|---|---|
| Encode | 21 ns | 14 |
| Decode | 11.5 | 6.1 |
| Flush | 72 | 55 |

Columns are scattered into place, since a write's rows go to few cache lines, and the hot loops have an
AVX2 form. At first that made encoding *slower* (25 ns): a closure inherits the instruction set, and the
iterator's `fold` that calls it does not, so nothing was inlined. Plain `for` loops fixed it.

## Slow regions

Three nodes of 1 GiB, 60 regions of 250 rows a second each, sampled on one node each minute for 17 minutes.
The segments rose to 377 and were merged to 99, then rose to 426 and had fallen to 175 at the last
sample. The log swung between 17 and 45 MiB. Resident memory was 112 MiB after a minute and 121 to 123
from the eighth on. The merge policy was not changed, and no run of an hour was made.

## What did not help

- **Fewer client threads.** Two in place of 32 saved up to a seventh of their CPU on a busy machine, and
  nothing on a quiet one.
- **A last-in-first-out cache in front of mimalloc.** Allocation is 30 to 50 ns a row, and looks like
  cache misses on its free lists. The cache took it from 33 to 25, and the total did not move (641 against 619).
- **Flight as the fastest path.** It saves 31 ns of decoding, but HTTP/2, gRPC and Arrow's headers cost
  more than that for each call of 1,250 rows. Its client threads take 275 ns a row against COPY's 204,
  after we stopped verifying each header twice and parsing each schema again.
- **Decoding COPY by columns.** Walking rows first and then reading each column was meant to halve
  the cost. In real runs it is 25 to 31 ns against 29 before. It stays for the copy of the input that it spares.

## Stalls

[The baseline](baseline.md) had one run, its first on a fresh machine, in which writes stalled for
seconds. We did not reproduce that, but the first runs here showed a likely cause. In the first full run
the log threads spent 247 ns a row copying into the page cache, against 11 and 12 in the next two, and write p99
was 121 ms against 88 and 84. In the very first run, clearing new pages took 48 ns a row against 3. A
virtual machine's memory is slow the first time that it is touched, and a growing page cache touches all
of it. The log's older files now leave the page cache. Large syncs now [go around it](log-files.md). A sync of over a second is now
logged, so that the next stall says where it was.

A replica's move could also delay the log, by taking the whole network and by syncing a large file at
once. It now syncs every 8 MiB, and rests twice as long as each chunk took. A fixed rate would be wrong
for either a 30 MB/s link or a local disk. The share is tested on the simulated network, but its effect on
write latency was not measured.

Pacing has a price. A copy must end before the 1 GiB of log that is kept for its follower runs out, which
at the dense rate is about six minutes. A paced copy gets a third as far in that time, and a region too
large for it would be copied again from the start. Sending only the files that the follower lacks would
fix that, and is not built.
