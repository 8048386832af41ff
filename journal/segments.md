# Segments

## The problem

Every replica flushes every row, so a nanosecond here is three of the 900 that a row may cost.
Analysts mostly ask for one key's last hour, which at full rate is over 600 flushes in each region.
A scan must be exact at any recent epoch while flushes and merges go on, and damage must never be served.

Figures are from `examples/costs.rs`, as in [the write path](write-path.md), with the same noise.

## What a flush costs

| version | ns a row |
|---|---|
| For scale: only `ArrowWriter`, on rows already decoded and sorted, with its defaults and Snappy | 161 |
| The same with zstd | 195 |
| Our first whole flush: decode, sort, gather, the library's delta encoder, checksums, syncs | 142 to 157 |
| **With our own delta pages, and floats kept as integers throughout** | 71 to 97 |

In three alternating runs the last two were 276 and 156, 285 and 157, 157 and 97.

We expected the sort to be the main cost. In the profile of the first version it was about 20 ns, and
the library's `DELTA_BINARY_PACKED` encoder was 72, with 15 more in the layers above it. So we
encode those pages ourselves, in groups of 32, and the library still frames them, writes the footer
and reads everything. DuckDB 2.0.1 read such a segment, and gave the same sum of row hashes as for
the library's own file of the same rows.

What remains, by the profile: about 21 ns to gather ten columns into order, 20 to sort, 15 to pack,
and the rest to decode and copy. Three replicas make that about 210 to 290 ns a row, still a quarter
or more of the goal. Encoding once and shipping the file would save two thirds of it, at 12 bytes a
row on the network twice. [That came later](ingest-cost.md), with smaller files than those below.

The sort deals rows into a bucket for each key, then sorts each bucket as plain integers. A stable
sort for the buckets, which can use runs, was no different within the noise (164, 163 and 89 against
156, 157 and 97). This generator's times are random within a write, so it has few runs.

## Size

| bytes a row | |
|---|---|
| The library's defaults with Snappy, without row identity | 12.4 |
| The same with zstd | 9.8 |
| **Ours**, without row identity | 10.0 |
| **Ours** | 12.1 |

Ours by column: time 2.3, power 2.2, `_row` 2.1, current 1.9, voltage 1.2, frequency 1.0, the three
small codes 0.4 each, key 0.1. Deltas waste about a bit on each random column, but Parquet has no
plain bit packing, and a dictionary needs a hash for each value.

Row identity is the dearest thing that the user did not ask for. It is one column and not two: the
row's number in log order, with a list of the writes. That is the sort's own permutation, so it needs
no gather, and a scan at an older end is one comparison. A later delete can name a row by
(position, ordinal) on every replica, however each has cut its files.

## Reading little

ClickHouse sorts each part and keeps a sparse index over it, then merges parts in the background (its
guide to sparse primary indexes). We took the sparse index, as bounds for each 4,096 rows. That is not
enough here, because a region's 3,000 keys are scattered among 48,000, so some zone of every segment
spans any key. A Bloom filter of the keys settles it first.

| one key in a million rows | time |
|---|---|
| A segment without it | 8 µs |
| A segment with it | 0.27 ms |
| The whole segment | 20 ms |
| The tail, which is not sorted | 4.3 ms |

Nothing is cached but the manifest. Each of our sections has its own checksum, so a lookup reads and
checks only the sections and 4 KiB blocks that it needs, and memory does not grow with open files.
Parquet's page checksums would not have covered the footer or the page headers.

The zones are ours, and Parquet's statistics are off. Other readers get no pruning from these files.

## Merging

At full rate a flush is about a million rows and is never merged, so a row is written once. Merging
further would make lookups cheaper, but each pass costs at least a flush on all three replicas, and
would mix old rows into the segments that a query of the last two minutes reads.

A slow region flushes each minute and does need merges. The rule is eight neighbours, and only if
every input grows at least threefold. Simulated over 2,000 flushes (a test in `policy.rs`):

| rows a flush | times a row is written | most small segments at once |
|---|---|---|
| 200,000 | 2.0 | 7 |
| 15,000 | 3.3 | 9 |
| 10 | 5.3 | 17 |

Only neighbours merge, so a segment is always a stretch of the log, and a scan can skip those that
start after its end.

## Checkpoints and deletion

A checkpoint is taken at the applied position and waits for nobody. What no epoch has pinned or
settled is copied raw into a tail file. That is a second or two of rows written twice, and in return
a stalled epoch never holds back the log or a follower's repair.

Deleting is where a replica acting alone can lose data, so it needs proof:

- A table that the catalog lacks may be newer than the catalog, as just after a restart. Its files go
  only if the catalog knows that it was dropped, or the region's log says so. A scan of it then fails,
  and never returns fewer rows.
- Retention counts back from the oldest readable epoch. A node whose own clock jumps ahead deletes nothing.
- A received checkpoint is checked byte for byte before it replaces anything, or repair would spread damage.

## Small nodes

Three nodes with `--memory 512MiB` took narrow rows by COPY as fast as they could, about 3 million a
second, and peaked at 507 to 553 MiB each. Flushes were the suspect, but those already share a cap on
their working memory, and using 6 cores in place of 32 changed nothing (526 to 574 MiB). It was mimalloc,
which keeps freed pages for a second, and a flush frees tens of MB. With a delay of 10 ms the peaks
were 313 to 332 MiB, and with none 264 to 275. Nodes under 4 GiB then used 10 ms. One run each, on a
busy machine, so what it costs in CPU is not known. A longer run, with kills, peaked at 385 to 415 MiB
while all was well, but at up to 598 MiB around the restarts: the cap did not hold there ([memory](memory.md) goes on from here). That run
ended with all of its 91 million rows, once each, on every node.

## Known gaps

- Every checkpoint rewrites the manifest, which lists all of the region's segments.
