# Long keys, and the loops that each row goes through

## The problem

A row of `dense` costs 3.5 µs of the nodes' CPU, as in 0.2.0, and the aim is half. **That is still missed.** This page gains 5 to 8% on the third workload,
about 1% on `dense`, and at most 3% on the second.

We sampled real nodes, and read the hot instructions of the largest functions. Where keys seldom repeat, whole rows are keys, and a block has up to 16 KiB of them.
[The earlier prefetching](cache-misses.md) stopped at 4 KiB. So 70% of a search in a block sat on the load of a restart's key, and half of reading a long key on the load of its end.

## How it was measured

`d01a8974` and the new build ran side by side on the same eight cores, with data in memory. **The machine has 32 cores and had a load average of 50 to 180,** so caches were colder
than on a quiet one, and the gains there are probably smaller. `dense` ran for 30 s at a third of its speed, without readers. The second workload ran for 20 s at 300,000 rows/s, and the third for 30 s.
Every view was right. In the pairs with a star both builds fell behind, so those are not valid runs.

| CPU-seconds for a million rows | before | after |
|---|---|---|
| `dense` | 2.30\*, 2.90, 2.49\* | 2.30\*, 2.89, 2.37\* |
| The second workload | 7.72\*, 6.18 | 7.48\*, **6.29** |
| The third | 41.5\*, 42.8\*, 42.5\* | 38.1\*, 40.6\*, 40.3\* |

An earlier build, which also had the changes that were taken back, gave 2.61 against 2.52, 5.43 against 5.25, and 36.7\* against 33.9\*.

## What each change gains

One build had them all, so each is told by the samples of its own functions, in one pair. A sample is a millisecond. The nodes took about 87,000 in `dense`, 46,000 in the second workload and 64,000 in the third.

| change | workload | before | after |
|---|---|---|---|
| The first search in a large block prefetches all its restarts' keys, and each search the entries after the restart that it finds | third | 1,651 | 828 |
| | `dense` | 1,083 | 783 |
| | second | 326 | 176 |
| Reading a long key prefetches the line 384 bytes on | third | 1,800 | 1,042 |
| | `dense` | 319 | 211 |
| Filters are asked 64 keys at a time: all words are prefetched, and then tested | third | 2,717 | 2,225 |
| | second | 423 | **483** |
| The mask of a key's head comes from a table. This is within the noise. | third | 3,780 | 3,602 |
| A window finds each partition's changes by galloping from the last one's | third | 206 | 55 |
| The prefilter's test of a row is in its loop. It was a closure that the compiler did not inline. | `dense` | 660 | 406 |
| The check for moderate numbers uses AVX2 | `dense` | 177 | 88 |
| Primitive columns are read and made without `ArrayData` | second | 537 | 406 |
| Decoded text is validated once for each column | second | 176 | 120 |
| Time buckets are tested 32 rows at a time; a lazy expression's rows are put back by their mask | | Not told apart | |

## Tried, and not kept

The first four are in the history, with the commit that takes them back.

| idea | result |
|---|---|
| Numbering pairs in two passes: known ones without a branch, and then new ones | **1,488 samples became 1,958** in `dense`. |
| The same for words | 1,422 became 1,339, while the whole run was 3% lower. |
| The same for text, behind a direct-mapped cache | About 1,200 both ways, in the second workload. |
| Scattering forwarded rows to their partitions, without joining their batches first | Gathering lost 330 and scattering gained 270. |
| Merging tiers at a ratio of 7 on replicas that nobody reads | Not built. If the bottom layer keeps its ratio, which bounds the space, it saves a sixth of their merged entries by arithmetic: 1% of the third workload. |

**A wrong guess.** Half of numbering's samples sit after the load of a slot, so we expected a pass without branches to halve it. The further passes cost as much as they saved, or more.

## What is left

Shares of the samples on the threads that run readers, owners, the store and segments. Those are about two thirds of a node's CPU.

| % | `dense` | second | third |
|---|---|---|---|
| Aggregates: tallies, merges, packing | 14 | 7 | 1 |
| The rest of `dataflow`'s own functions | 14 | 8 | 8 |
| The store: building and merging runs | 5 | 5 | 20 |
| The store: look-ups and all else | 4 | 5 | 12 |
| The kernel, clearing new pages | 14 | 12 | 16 |
| Allocating and freeing | 7 | 4 | 5 |
| Copying and clearing memory | 4 | 6 | 3 |
| Generic iterators, Arrow, segments, planning, and the rest of the kernel | 39 | 53 | 35 |

In `dense` no function of ours has over 3%. Clearing pages is the largest single one. These runs are short and their nodes still grow, so we expect less of it later, but did not measure that.

In the third workload, three replicas each merge every entry about three times, by estimate, and no instruction of that stands out any more. Two smaller things remain there.
LZ4 takes 2% of these threads, and almost nothing is ever decompressed: each small run tries its first block, mostly in vain. And each probed key allocates the two ends of its range.
