# Waiting for memory

## The problem

The aims were half of 0.2.0's CPU for a row of `dense`, and `small` on 1.2 cores. **Both are still missed, by far.** This page gains about 4%.

The profiles are flat, so we looked at the instructions inside the largest functions. In most, the samples sat just after a load whose address came from the load before:
half of a search in a block's keys, a third of a probe of filters, and nearly all of the allocator's own time.

**Every figure is from a 32-core machine at a load average of 150 to 230, where a cluster got about one core.** That makes caches colder than on a quiet machine, so the gains there are probably smaller.
Two builds ran side by side for 25 or 30 s, with data in memory and, unless it says otherwise, no readers. *Slowed `small`* is a quarter of its rate, with epochs of 500 ms. *Slowed `dense`* is a fifteenth, with epochs of 1.5 s, and mostly fell behind.
No view was wrong.

## What each change gains

One build had all of these changes, so each is told by the samples of its own functions. A sample is a millisecond, of about 24,000.

| change | functions | slowed `small`: before | after | slowed `dense`: before | after |
|---|---|---|---|---|---|
| A thread's free blocks are listed in an array, and not linked through the blocks | Allocating and freeing | 1,789 | 1,217 | 1,374 | 988 |
| A block's keys, a layer's filters and the values that were found are prefetched | Look-ups | 1,178 | 684 | 1,108 | 918 |
| The same, and a key of up to 15 bytes is ranked by one number | Merges | 1,405 | 1,231 | 1,346 | 1,094 |
| A mirror is searched by halving, and its entries are prefetched | Tops | 661 | 560 | 487 | 325 |
| None: a control | Packing, tallies and numbering | 739 | 713 | 1,875 | 2,066 |
| All of these, in CPU-seconds for a million rows | | 74.9 | 71.6 | 6.13 | 5.92 |

An earlier pair of slowed `small` gave 72.3 and 69.6. One of slowed `dense` gave 4.51 and **4.94**, with an epoch retried in each. Part of the allocator's gain only moves to whoever first writes to the block.

A statement's future was as large as that of a definition, and was copied at each call. Boxing its rare branches took `memmove` on the clients' threads from 168 samples to 127, in runs that were not side by side.
Pinning futures where they are made was not measured alone.

With readers, slowed `small` took 111.2 CPU-seconds for a million rows before this page, and 105.2 with all of it and an hour's other changes. Both runs were valid, with a freshness p99 of 0.85 and 0.89 s.

## Tried, and not kept

| idea | result |
|---|---|
| Thin LTO | Slowed `small` took 73.8 against 75.3, slowed `dense` 5.51 against 5.76, and writes with analysts 3.94 against 4.04. Analysts' threads took the same. The cold build took 118 CPU-minutes, of which the last step was over 45, and every edit would pay that step. The binary grew from 309 to 368 MB. |
| Prefetching partial results while they are gathered and blended | 153 samples became 151, and 439 became 500. |
| Fewer partitions by default | Slowed `small` took 0.82 cores with 12, 0.71 with 6 and 0.53 with 3, in 71, 67 and 61 epochs. So an epoch is 9% and 26% cheaper. But `dense` has longer epochs with fewer, and we could not measure that on this machine. |

**A wrong guess.** We expected LTO to give the most, since so many calls cross crates. But the hot loops were already inlined by hand, and they wait for memory.

## Where analysts' time goes

Shares of their threads, over 90 s of history. Nothing was changed.

| | % | what could be had |
|---|---|---|
| Decoding Parquet | 28 | A quarter is deltas, mostly of the time column. A segment that lies wholly inside a query's period need not read a time that only the filter uses. |
| Grouping | 26 | Over half is DataFusion's hash table. Segments are sorted by their key, so runs could be grouped without it. |
| Expressions | 12 | Half is comparisons, which the same rule would spare for the time. |
| Decoding tails | 9 | |
