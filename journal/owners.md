# What an epoch costs after the exchange

## The problem

At 3,000,000 rows/s one epoch changes 2.1 million stored entries, and at a third of that rate still
1.9 million. Each is read, changed and written by its owner, then logged, kept and merged by three
replicas. The budget for all of it was one core: 0.3 µs a row, or under 500 ns an entry. We did not
reach it. By the table below it takes about 1.3 cores.

A profile of a real run took 9.8 cores in all, and had no peak to remove. But it showed as much time
in LZ4's decoder, `memcmp` and reading keys as in encoding, although owners had a cache. The cache
held only the last epoch's edits. Dimension rows are never edited, late rows go to old buckets, and
quiet keys skip an epoch, so each of those unpacked a block of 16 KiB to find one key. Merges unpacked every key too.

## Each step beside its floor

These are one thread's CPU times for an epoch of 3,000,000 rows: the `profile` example of `views`,
changed to use the real store, with 12 partitions and 3 readers, as the mean of 16 epochs. The machine
was shared, at a load average of 30 to 90, and **copies of one binary differed by up to 10%.** Bytes are
exact. The split of the owners' time is rough, from sampling and the tasks' own timers.

| step | ms an epoch | ns a row | floor, ns a row | the floor is |
|---|---|---|---|---|
| Open, sort and decode 790,000 letters | 100 | 33 | 6 | Reading 58 MiB and writing the groups once |
| Find and decode the old entries | 130 | 43 | 4 | Reading 60 MiB |
| Add, compare and encode aggregates | 190 | 63 | 10 | 9.5 million accumulators at 3 ns |
| Rollups | 80 | 27 | 4 | One addition for each accumulator of a fact |
| Tops, joins, windows, maps and views' own rows | 300 | 100 | 15 | 1.2 million entries at 40 ns |
| Seal the entries | 7 | 2 | 2 | One copy and one checksum |
| Send and log them, three replicas | 290 | 97 | 50 | Two copies into the kernel and one out for each follower |
| Apply, three replicas | 27 | 9 | 0 | The entry could be kept without a copy |
| Sieve, merge and checkpoint, three replicas | 170 | 57 | 10 | Reading each key once |
| All | 1,300 | 430 | 100 | |

The floors are estimates, at 10 GB/s for a copy. Sending and logging is not from that example: it is
4.7 ns a byte, from the symbols of a real run's profile that follow bytes. Dashboards' reads came to a
further 0.1 core in that run.

| after | owners, ms | a replica's apply and upkeep, ms | entries | staged |
|---|---|---|---|---|
| The start, as [aggregation.md](aggregation.md) records it | 1,440 | not measured | | 84 MiB |
| Runs searched in place, no cache (12 readers) | 1,090 | 93 | 2.3 million | 90 MiB |
| Extremes as decimals, and 3 readers | 965 | 79 | 2.3 million | 74 MiB |
| Sorting by the bits that vary; edits straight into runs; blends; rows replaced in place | 771 | 64 | 2.1 million | 68 MiB |
| Sums as decimals; groups skipped while a count only grows | 804 | 65 | 2.1 million | 60 MiB |

In one run of 32 s with its data in memory, `small` took 1.3 cores where it had taken 2.7, with the readers' and the write path's changes.

## What was chosen

**A run is searched where it lies.** Each key is a patch to the one before, with a whole key at every
sixteenth, and values are plain. Memory is not checked again after its entry was. That made the newest
run as quick as the cache, so the cache went, and with it the rule for when a cache is valid. A new
owner is as quick as an old one, and view state has the cache's memory.

**Numbers are packed by what they are, and not by LZ4.** An extreme that is a whole number of
thousandths takes 2 or 3 bytes instead of 9. An exact sum of such doubles is not a decimal, but misses
one by a few last places, so it is kept as the decimal and the miss: 5 bytes instead of 9 or 10.
Anything else is stored whole. The sums cost about as much CPU as their bytes save. We kept them for
the eighth that they take off letters and logs, which is what epochs wait for on disks and slow links.

**Rollups share their first step.** Those that read the same columns of a join add the facts up once,
and work out their keys and filters only for the sums. That took them from 110 ms to 71.

**A view's row with a key of its own is overwritten.** It was a look-up, a delete and an insert. The
planner already knew the key. That took those views from 74 ms to 18.

## Tried, and removed

| idea | result |
|---|---|
| Merge layers through a sorted queue of keys held as numbers | Upkeep of 53 and 55 ms against 49 and 53 at 50,000 rows an epoch, and 70 against 56 at a million |
| Each number's size in its own first byte | Reading one waits for the one before: 106 ms of decoding, against 70 with all sizes in front |
| Smaller partitions, so that an epoch's groups stay in cache | Owners took 761, 832, 904 and 1,141 ms with 12, 24, 48 and 96 partitions |
| Saving state only now and then | See [replay.md](replay.md) |

## Weighed, and not built

- **Logging the letters in place of the changes.** We expected the input to be far smaller. It is 58
  MiB against 60, and 148 when any write holds any key.
- **Blind additions, merged later.** The owner would skip its read, but three replicas would decode and
  add what they now only compare keys of. And most large aggregates feed a view that needs the old value.
- **Sieving once and shipping the result.** It could save two replicas 35 ms each.
- **Deriving coarse views at read time.** Halvard's coarser aggregates have other calls than the fine
  one, so it would save their keys and few of their bytes.

## Wrong guesses

- **Replication would be most of the cost.** It is about a third. The owners' own work is the largest part.
- **The rest would be cache misses.** Smaller partitions would then have been quicker.
- **A lock that is held only for work in memory is brief.** Copying an attempt's runs held the store's
  lock, which every read takes. We found that by reading, and the copy now comes first.

## What is left

On a virtual machine the largest single symbol was the kernel clearing fresh pages: 12% to 16% of all
samples half a minute into a run. History is part of that, since it grows for its first minute, by
about 2 GB a node. A partition's first stage ran on one thread, and took about 190 ms of a 450 ms epoch on the
busy machine together with the later stages. Its tasks [now run side by side](freshness.md).

The table above leaves out such costs of a running node. On a quiet machine a second epoch each second
added 2.0 CPU-seconds in all, the readers' work for each group included ([replay.md](replay.md)).

## Short epochs

An epoch of 1,000,000 rows stages 1.84 million entries and 51 MiB, and one of 300,000 rows stages 1.42 million and
36 MiB. The `profile` example now runs over the real store, and lists the largest arrangements. At a million rows:

| what | entries | MiB |
|---|---|---|
| Views' own groups, by substation or feeder | 600,000 | 20 |
| The facts by substation and phase, below the joins | 140,000 | 12 |
| Latest rows | 355,000 | 8 |
| Two top-N and a slide, each a delete and an insert for every substation | 287,000 | 3 |
| Joins' sides, ordered extremes, and the views that rest on latest rows | 300,000 | 4 |
| Two views that late rows amplify, after 20 s | 90,000 | 1.4 |

Three changes went into the owners. None changes the layout of state, or the number of entries.

- **A group is read, changed and written in one pass,** and is kept only if a later task could tell its versions apart.
  Most are only counted. A backlog needs every version, since each must cancel the last.
- **A sum is packed in one form.** Both were worked out, to choose the shorter. It adds 8 KiB to 49 MiB.
- **Ordered extremes are updated a group at a time,** and their candidates are sorted by counting.

The machine was shared, at a load average of 60 to 220, and one binary's epochs differed by 70% between runs. So the
binaries took turns on one core, and these are means of three such runs, in CPU-seconds. They include making the rows
and one replica's upkeep, and not creating the views. The last column is from six copies of each, all at once.

| | 7 epochs of 1,000,000 rows | 9 of 300,000 | owners' stages, ms an epoch of 1,000,000 |
|---|---|---|---|
| 0.1.0 | 10.4 | 11.3 | 1,089 |
| With backlogs, CPU clocks and stored graphs | 11.1 | 11.5 | 984 |
| One pass for each group | 11.2 | 11.2 | 971 |
| Sums and ordered extremes, measured together | 10.8 | 11.1 | 948 |

So the three gain 3 to 4%, which is near the noise, and the floors above are as far off as they were. Whether backlogs
cost anything is not settled: the columns disagree, the bytes are the same, and no new symbol stands out in a profile.
Creating 150 views one by one takes a quarter longer than it did. Freshness was not measured.

We expected the one pass to save an eighth, since both versions of all groups take over 100 MB an epoch. But one
partition's part of one aggregate is a few MB, and probably stayed in the last-level cache. The first profile also misled us:
it kept state in a tree of vectors, whose cache misses were charged to the operators.

| weighed, and not built | why |
|---|---|
| A top-N that orders only the rows above a threshold, and keeps the rest by their unique key | It saves 5% of the entries and next to no bytes, and must scan all rows whenever the ordered ones run out. |
| The same without a copy, refilled from the vertex before it; joins that read that vertex | It saves about a fifth of the entries. But that vertex is ahead of an operator that has a backlog, and its rows may expire. |
| One entry for all groups of a partition key | It saves 30% of the entries. Reads, subscriptions, corrections and expiry all find a group by its whole key. |
| A pool for the stages' threads | Starting them is not among the larger symbols of a real run's profile. |

## State far larger than memory

`tidemark bench --profile small --rate 20000 --memory 512MiB`, a release build from before the sums were
packed, with the data in a memory file system, on the shared machine at a load average of 30 to 600. We
stopped it after 40 minutes, when its files reached the room that we had, so **its answers were not checked.**

| minute | 2 | 10 | 20 | 30 | 40 |
|---|---|---|---|---|---|
| largest resident memory, MiB | 284 | 313 | 321 | 338 | 333 |
| one node's files of view state, history included: MiB | 1,467 | 2,663 | 3,093 | 3,231 | 3,580 |
| how many of them | 75 | 142 | 190 | 170 | 205 |
| one node's Parquet: MiB | 21 | 127 | 265 | 399 | 534 |
| how many files | 22 | 76 | 154 | 221 | 288 |
| the progress line's p99 freshness, over the ten minutes before: mean, s | | 1.22 | 1.21 | 1.33 | 1.13 |
| its worst, s | | 1.39 | 1.46 | 3.01 | 1.48 |

Memory rose by about 25 MiB from the tenth minute to the thirtieth, and then not at all. About 2.4 GB of
the files is history and what it pins, so the state itself reached only about twice the cap. Parquet
files stayed at under 2 MiB each: their number for each GB did not fall. Only three flushes fit in a segment
on such a node, and a merge had to triple its largest input, which takes three equal ones. A merge that fills a segment
is the last for its rows, so it may now gain less. [Performance](earlier-figures.md#an-hour) has the checked hour that followed.
