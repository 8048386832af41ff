# Reading old and large views

Figures are from `scripts/view-reads`, with three nodes on a 32-core machine that other work kept at a load of 15 to 130.
Full scans of the same data varied from 2.3 to 9 s, so only large ratios mean anything.

## The last hour

An aggregate's key is its groups and then its time bucket, so a filter on time alone read everything.

| option | why not, or why |
|---|---|
| Put the time first | Every deferred drain, rollup and partition rests on the present order, and one site's week would become 10,000 seeks. Not built. |
| Keep each view twice, in both orders | Doubles what an epoch writes, which is the main job's cost. Not built. |
| Skip from site to site | Costs nothing on writes. Built. |

There was a skip scan, but only for equalities on the second key of stored rows, and it opened all the layers again for each seek.
Now the store takes a *guide*, which says from a key where the next wanted one can be. It is asked before a value is read.

| 12,000 rows out of | 1 day | 4 days | 40 days |
|---|---|---|---|
| Before | 46 ms | 170 ms | 1,061 ms |
| With the guide | 25 ms | 17 ms | 19 ms |

A second cost showed only in the code: a view of over 200,000 rows made any query with `ORDER BY` or `GROUP BY` a *scan*,
which waits behind analysts for minutes. Such a read is now a lookup if it fixes the first key or at most a day. We did not time that beside analysts.

## Other columns

| option | why not, or why |
|---|---|
| `CREATE INDEX`, as a hidden view | It is exact, and serves the first read too. But each epoch pays for it, users must know to ask, and it touches the catalog, backups and drops. Not built. |
| Bounds for each block, written by merges | Serial numbers and sums are scattered, so every block would match. The store would also have to decode values. Not built. |
| A Bloom filter for each block | Nothing for bounds, nor for a value that most blocks have once. Not built. |
| A 16-bit code for each entry, made by the first read | Serves both, whatever the order. Built. |

A layer never changes, so its sketch needs no upkeep. A match in an old layer counts only if no newer layer has its key. Deferred rows
change totals that no sketch has seen, so every entry that they edit is a candidate.

We first sketched a layer from the log only if it had 65,536 entries, since most are gone in a second. But when writes pause, up to
seven stay for good. Now such a layer is sketched when a second search meets it.

| keyed table, five conditions | 2M rows | 20M rows |
|---|---|---|
| Before | 249 to 278 ms | 2.3 to 2.6 s |
| Sketches of merged layers only | 157 to 265 ms | 324 to 458 ms |
| And of layers from the log that are met again | 2 to 6 ms | 7 to 105 ms |

The first read is no quicker than before, and a one-off query gains nothing. That is what an index would still add.

## Other views' groups

A view of rare events, such as sags, is read from an aggregate that has every group. In `bench --profile aged`, with state of five times `--memory`, reads of views
took 37% of a node's CPU, and two thirds of that was decoding groups. The codes at the front of a stored group tell whether the view's own count is zero, so a read now
passes over those without copying them. It still visits every key. Reading 1,000 rows out of a million groups took 0.04 CPU-s, against 0.46 (debug builds, the mean of 20 reads).

## Point reads

A read took 480 µs of CPU, over a third of it in waking threads: it went to a query thread, from there to a blocking thread, and back through two channels.
We expected that to be the limit. But `VALUES (now())`, which only confirms the epoch, ran no faster: 20,000 a second, against 145,000 for `VALUES (1)`.
Its waiters took a lock one after another, each woken by the last.

Three changes went in together, and we could not time them apart on that machine:

- Small reads run in one piece on the connection's thread, or on one other if they may wait for the disk. Plain queries are bound there too.
- Waiters for a confirmation are woken together, and two confirmations may be in flight.
- The meta group's leader confirms without a call to itself.

| 50 connections, three runs, under `chrt -r 1` | prepared, a second | CPU for a read | simple queries | CPU |
|---|---|---|---|---|
| Before | 17,500 to 18,000 | 481 µs | 15,100 to 16,000 | 857 µs |
| After | 47,600 to 49,200 | 150 µs | 39,900 to 43,200 | 250 µs |
| PostgreSQL | 125,000 to 137,000 | | 125,000 to 134,000 | |

Without that priority, at a load of 35 to 65, we reached 11,000 to 13,000 and PostgreSQL 92,000 to 98,000. Our tasks wait behind
whichever of the runtime's threads has lost its core, and a confirmation needs four threads to wake in turn.

To match PostgreSQL with 50 connections, a read must take under 0.4 ms, which is about one confirmation. A lease on the current epoch would remove it, and
would rest every read's freshness on clocks. We kept the confirmation.
