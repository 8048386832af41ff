# Aggregation, and the runtime around it

## The problem

Nearly all of Halvard's views group one stream: 3 million rows a second, by 48,000 substations and
their feeders and phases, in four sizes of time bucket, mostly joined to tables that change. Both ends
are expensive. Every row has to reach several groupings, and over a million stored rows change each
second, each of which is then replicated three ways.

## What was chosen

**Accumulators, not values, until something reads them.** A call is taken apart into counts, exact sums
and extremes, and equal parts are kept once. A stored group is one row of those. A reader of the
aggregate finishes only the calls that it uses, and only for groups where those changed, so
`count(DISTINCT ...)` passes nothing on for a group whose count merely grew.

**Two levels of sharing.** Aggregates that differ only in their time bucket are sent as one partial
result, and the owner derives each in one pass over sorted keys. That is fixed by the plan. Below it,
each reader shares the work on keys and parts among those, as [readers.md](readers.md) describes.
Nothing outside the reader sees that choice, so it may depend on the data.

**The join is inside the aggregate.** The first plan was to pass accumulators through ordinary joins as
opaque columns, retracting each lower group's old state and adding its new one. A *rollup* does both
steps as one operator. While the dimension is unchanged, only the epoch's additions pass through, and
no other operator has to know what an accumulator is. A changed dimension row moves its key's stored
groups, found by a prefix scan of the lower aggregate itself.

**Extremes have three forms,** because no one form is cheap everywhere.

| input | kept | when the best value goes |
|---|---|---|
| Append-only | the extreme | It never does |
| Retractable | the best 8 to 16 values in one row, the rest in an ordered arrangement | The next is at hand. One short scan refills an empty row |
| A rollup | the extreme | That group's facts are scanned again, in two more stages |

For rollups we considered ordered state, as for retractable input, and did not build it. At the start
of each minute every lower group has new extremes, so by our estimate it would write over a million
more entries in that one epoch, which is exactly where p99 freshness is decided. The rescan costs
nothing until a dimension row changes. With an hour of history (60 epochs a minute apart, 300,000 rows
each, the load, voltage and sag views), none of 12 changes stood out from the noise. The rescan for
the views by area took at most 15 ms, summed over 12 partitions.

**Errors travel inside the accumulator.** A failing argument is counted in its own call's state, and is
raised by whoever reads that call. So views that share a stored row do not share errors, and an error
below a join counts only while its row joins. Neither needs any tracing of columns through the plan.

**The cache was the last epoch's edits,** until runs could be searched as quickly. Owners now have
none ([owners.md](owners.md)).

## Measurements

These, and the wrong guesses below, are of the first readers. [readers.md](readers.md) has today's.

`profile` in `crates/views/examples`, changed to use the real state store: all 150 views, 12
partitions, 6 readers, one thread, and the allocator keeping freed memory for 10 s. Each time is the
best of epochs 2 to 7, and the median of three copies run side by side. They are wall times on a shared
32-core machine at a load average of 50 to 80, where **copies of one binary differed by up to 37%.**
Bytes are exact. Owners include encoding their changes, but not the store's own work. The critical path
assumes a core for each reader and owner, and leaves out the network.

| rows an epoch | readers | owners | critical path | exchanged | staged |
|---|---|---|---|---|---|
| 3 million, first version | 490 ns a row | 540 ns a row | 400 ms | 87 MiB | 83 MiB |
| 3 million | 400 ns a row | 480 ns a row | 340 ms | 83 MiB | 84 MiB |
| 3 million, any substation in any write | 1,140 ns a row | 650 ns a row | not recorded | 289 MiB | 82 MiB |
| 1 million | 490 ns a row | 1,130 ns a row | 200 ms | 65 MiB | 67 MiB |

An epoch without rows took 2 ms for all 12 partitions.

The cost follows groups more than rows: a third of the rows stages four fifths of the bytes. Two
fifths of those are the two lower aggregates. When any write holds any substation, each reader meets
most groups, and sends three and a half times as much.

The gain over the first version is about the size of the noise, and its changes were made together:
batches of 4,096 rows, comparing a column with a constant in bulk, short keys compared inline, no copy
of a filtered batch before a top, and fewer reallocations. The profile is now flat. Adding to
accumulators is 9% of all samples, finding groups 7%, copying memory 6% and compressing the changes 5%.
So the next real gain is to change fewer stored rows, or to replicate them less often.

## Wrong guesses

- **Smaller batches would keep everything in cache.** Readers took 1,630, 1,445, 1,532 and 1,853 ms at
  8,192, 4,096, 2,048 and 1,024 rows, side by side. Below 4,096 the cost of each call wins.
- **Our own hash table would overlap its cache misses.** An open-addressed table, probed first in a
  pass without branches, took 8.6% of the samples against 7.1% for `hashbrown`. It was removed.
- **The time would be in the arithmetic.** The largest entry in the first profile was the kernel
  zeroing pages. The allocator gives memory back after a second, which is about one epoch. With that
  turned off, system time fell from 9.8 to 3.9 s in one pair of runs.
- **One letter a group is small.** A `max` over a large keyed table put all of its values in one
  letter, which could outgrow a block of the exchange. Found by reading; it is now cut up, and tested.

## Known costs

- A rescan reads all the facts of the group that lost its extreme, and each partition's part of the
  dimension. For a day of one kind of substation that is millions of stored rows. It is rare, since
  the moved row must have held the extreme, and it [goes in slices](lost-extremes.md).
- Kernels fail whole batches, so failing rows are found by halving. If most rows fail, that is two
  calls a row, which slows the epoch for every view.
- An epoch's working memory follows its changes but is not reserved from a budget.

## From other engines

- **RisingWave** (`src/stream/src/executor/aggregation/table_state/extreme.rs`) stores every input
  value in order, behind a cache of the top few. Our top few are stored too, in one row, so that a
  group of three values costs one entry and not three.
- **Materialize** (`src/compute/src/render/reduce.rs`) keeps only the extreme where it can, as a
  monoid, and keeps a count of all rows beside each sum so that a group of NULLs still exists.
- **ClickHouse**, as reported, not read: users cascade their aggregates by hand. The two levels of
  sharing above are that cascade, derived from the SQL.
