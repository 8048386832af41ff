# Readers: from rows to letters

## The problem

Every streamed row passes through a reader, which evaluates the views' expressions, adds the row to
its groups and sends the groups to their owners. For Halvard that is 26 aggregates and 5 top-N. The
budget was 150 ns a row, and 350 when any write may hold any substation (`--mixed`).

Readers had been measured at 400 and 1,140 ns. That profile gave a producer's five writes of a second one
after another, where a log interleaves 40 producers, so we first made it write as a log does.

## What was chosen

**Take each producer's writes together.** A saved write carries a hash of its producer, and a reader
sorts by it. One producer's writes tend to hold the same keys, so their groups stay in cache. It
costs nothing a row.

**Number each column once.** A dictionary gives each value of a key column a dense number. A longer key
is a pair of numbers: that of its prefix, and that of its last column. `(substation, phase)` is then an
index into an array, and so is a time bucket, which has many values but one at a time. Only displaced
pairs are hashed. A text key is hashed once a row, however many groupings have it. Top-N uses the same
numbers: it became part of the same task, and takes over the filter below it.

**Accumulators are columns until they are sent.** Each takes one pass over a batch. Groups are numbered
as they come, so the cells of one pass lie together. Before, a group's 400 bytes were neighbours, and
each pass touched a cache line for every group. A filter that most rows pass sends the others to a spare
cell, and its count is kept as the rows that it misses.

**Share by part, not by aggregate.** A table takes a sum or an extreme from the rows only if no finer
table has it, and else merges that table's groups at the end. It needs no sample, and aggregates whose
filters share nothing no longer carry each other's parts. Only keys with few values still use a sample,
to get one finer table in common.

**Exact sums in two lanes.** A double is cut into two integers of 43 bits, by adding and subtracting
two constants, which AVX2 does four rows at a time. A group's sum is then one vector addition with no
carry and no check, for half a million rows. The lanes hold 86 of the sum's 128 bits. Their scale
rises to suit a column's common values, and the rare value that does not fit takes the old path, so
the result is the same to the last bit.

**Forward rows when combining does not reduce them.** With `--mixed` a reader meets most keys about
once, and its letters were three times the size of its rows. Now it counts the distinct keys in its
first 32,768 rows. If the letters would be three times the rows, it sends the rows themselves to
their keys' owners, sorted into 16 clusters each. An owner combines them in the stage in which it
judges guarded writes, so no stage is added. No result depends on where a row is combined, so readers
need not agree, and one keeps the rows of any partition that gets four times its share.

## Measurements

`profile` in `crates/views/examples`, release build, 3 million rows, all 150 views, one thread. These are
wall times on a shared 32-core AMD EPYC at a load average of 20 to 50; we had no quiet machine for them.
*Before* is `c4e9ca0`, the best of five epochs. *After* is the best of ten passes over one epoch's rows
(`rereads=10`), in three runs, and includes the owners' combining of forwarded rows. Bytes are exact.

| case | before | after | all stages' parcels, before | after |
|---|---|---|---|---|
| 12 readers, 12 partitions | 304 ns a row | 163 to 177 | 114 MiB | 54 MiB |
| The same, `mixed=1` | 500 to 830 (it printed whole seconds) | 218 to 244 | 422 MiB | 155 MiB |
| 48 readers, 24 partitions, 62-row writes | 261 | 203 to 208 | 80 MiB | 56 MiB |

So `--mixed` is within its budget and 1.4 times the usual case, and the usual case misses its 150 ns by
a tenth or more, before decoding. Part of the saving in bytes is the smaller encoding of
[owners.md](owners.md). Part, in the first row, is the profile's: it used to cut some producers' writes
between two readers. With `mixed=1`, owners also get one letter for a key, where they got up to twelve.

On a real cluster, single runs of `tidemark bench --profile dense --seconds 25` on the same busy machine
were valid, at 1.56 CPU-µs a row for all three nodes, and 1.86 with `--mixed`.

### Where the time goes

Samples of one run of `profile rereads=10`, on a machine at a load average of about 70, where the total
was 198 ns a row. The floors are our estimates, at 3 GHz with everything in the first-level cache.

| step | work for a row | ns a row | floor |
|---|---|---|---|
| Add to sums | about 21 full passes, and 5 short | 22 | 8 |
| Extremes and counts | about 22 full passes | 22 | 8 |
| Number keys | 6 columns, 7 pairs | 27 | 8 |
| Top-N | 3 keys over most rows | 15 | 6 |
| Evaluate, compare and cut | 20 expressions, 9 terms | about 25 | 8 |
| Drain, derive and encode letters | a letter for every 4 rows | about 42 | 15 |
| Allocate, clear and copy | | about 40 | 5 |

Nothing stands out any more. Decoding the log is not in these figures. A
reader's fixed cost is 0.4 ms an epoch (100 rows, 24 partitions).

The cost follows groups as much as rows. At 300,000 rows an epoch, six to a substation, a row took 670
ns. Readers forward at that density too, and sent 17 MiB.

## Wrong guesses

- **A busy machine scales both versions alike.** At a load average of 30 and rising, the old readers took
  700 to 1,000 ns, and 2,000 when mixed, and we first took our gain from those. The same binary later
  took 304. Code that misses the cache suffers most from its neighbours.
- **The new loops would be enough.** With columns, shared numbers and lanes, but writes still in the
  log's order, a row took 280 ns, where we had estimated 130. After ordering by producer, AVX2 and a
  cheaper top-N it took 200, but the machine was less busy too, and we did not measure them apart.
- **The compiler would vectorize the cut.** An iterator that gathered its flags through a closure stayed
  scalar, at 22 ns a row. A plain loop in a function compiled for AVX2 takes 5. We later tried
  `Vec::extend` there, to save clearing the output, and it went back to 27. The buffer is reused instead.
- **Smaller batches would stay in cache.** Side by side, 1,024 rows took 278 ns, 2,048 took 203, 4,096
  took 189 and 8,192 took 183. Each batch has a fixed cost in calls and allocations. It is now 8,192.
- **The newest pair should keep its slot.** Forwarded rows mix a few late ones into every batch, and
  each pushed the current minute out of its slot for good: 14 ns a row. Now a pair that is found in the
  map takes its slot back.
- **Distinct keys in one batch say whether to forward.** Five thousand uniform keys look nearly
  unique in 4,096 rows and then combine fifty to one. We saw this on paper, and took a longer sample.

## Options not built

- **Sort every reader's rows by key,** and combine one cluster at a time. By our estimate the scatter
  costs about what the locality saves, and ordering by producer gets most of that for nothing.
- **One row of vector lanes for each group.** It needs the batch turned from columns into rows, and we
  estimated 25 ns against 40.
- **Filters as part of the key.** A group of 20 rows would split into several, and groups are the cost.
- **Compressing forwarded rows** with the log's encoding. It would send a quarter of the bytes. We
  estimated that it costs as much CPU as it saves, so it is for slow links.
- **Changing the plan to store less.** The stored groups that change are mostly the views' own rows.
  The exception is the aggregate by substation and phase below the joins, and a changed dimension row
  needs that.

## Known costs

- A reader chooses once an epoch, from its first rows. It forwards by one key only, made of plain columns.
- Forwarded rows are 50 bytes each for Halvard, and are combined on as many threads as there are partitions.
- A key that fails to evaluate stops a reader's tables from sharing parts for the rest of that epoch.
- If a sum's common values span more than about 2^33, its smallest ones take the slow path.
