# Probes of view state, small windows, and numbering keys

## The problem

The second and third workloads had gained nothing from [resident keys](resident-keys.md). The aims were half and a third of their CPU, and half of `dense`'s. **All three are missed.**

The `profile` example now replays any workload. In the third, seeks for prefixes that a layer did not have were over two fifths of the owners' time, and computing each tiny window partition alone was a sixth.
In the second, readers spent a third of their time counting keys, only to decide again that forwarding does not pay.

**Every figure is from one run on a shared machine, at load averages of 12 to 140.** Runs of nearly the same code differed by a fifth.

## What each change gains

Milliseconds of an epoch on one thread, of 5,200 rows in the third workload and 52,000 in the second. Most are shares of a profile, times that run's total. Floors are estimates.

| change | where | before | after | floor |
|---|---|---|---|---|
| Small window partitions are computed 128 at a time | Third: evaluating windows | 15 | 2 | 0.5 |
| Filters of prefixes, and a mixed hash for all filters | Third: owners' later stages, side by side | 100 | 63 | 15 |
| A choice to keep rows holds for a second | Second: choosing | 21 | 0.6 | 0 |
| Hubs are chosen from a sample | Second: choosing | 5 | under 0.5 | 0 |
| Short texts are compared as four words | Second: dictionaries | 12 | 8 | 3 |
| Ids that lie close together index a table | `dense`: dictionaries | | No gain beyond the noise | |
| Merges rank layers by 16 bytes of a key; logged blocks get filters | The store | | Not measured alone | |

Filters in logged blocks add 2% to the staged bytes of `dense`, and 6% to those of the others.

CPU-seconds for a million rows on three nodes. The later build also had an hour's other changes, and the two that are [not merged](#tried-and-not-merged). Every view was checked.

| | before | after |
|---|---|---|
| Third, 25,000 rows/s for 40 s, side by side | 48.3 | 38.6 |
| Second, 200,000 rows/s for 25 s, side by side | 7.37 | 5.54 |
| `dense` at half speed for 30 s, epochs of 200 ms, no readers, in turn | 2.96 | 2.85 |

## Filters of prefixes

| option | why, or why not |
|---|---|
| An owner remembers which prefixes an arrangement has | A new owner would have to scan all of it. Not built. |
| Merges write such filters | Three replicas would pay, and the store would have to know each key's columns. Not built. |
| **A layer gets one in memory, 16 entries for each seek in vain** | Built. No call takes much longer, and layers that have every prefix get none. |

They are made from a layer, which never changes, and go with it. So a kill, a restore or `recover` only loses them, and backups, fills, expiry and `TRUNCATE` need not know of them.
A block's index now says which hash its stored filter has. Blocks of formats 1 to 3 keep theirs until they are merged.

## Wrong guesses

- **The filters would work at once.** The first ones gained nothing. The high bits of a key's hash chose its word, and had chosen its partition too, so all keys fell into a twelfth of the words. The stored filters had always had that fault, for keys that are a partition's whole key.
- **With cheaper look-ups, fewer merges would pay.** A sieve at 16 layers and tiers of five took the third's owners from 69 to 80 ms, and left a replica's upkeep at 17.
- **The example showed the store's share.** It skipped positions of the log, and so saved a checkpoint in every epoch. Its earlier figures for upkeep are far too high.

## Tried, and not merged

Mirrors with compact values whose slots are taken in order, and numbering of new pairs without a branch. Finishing an epoch of `dense` fell from 8.7 to 6.4 ms. The whole epoch took 308 ms against 276,
while its readers, which hardly changed, took 17.4 against 15.4. So no gain showed.

## Where the rest of `dense` is

Of readers' and owners' time: latest rows and the views over them about a quarter; each row's tallies, expressions and prefilter a fifth; look-ups, drains and rollups a tenth each.
Late rows make about half of all entries. One table of resident keys, rows of vectors and kept totals for drains were each put at about 2% of all nodes' CPU, and were not built.

No bugs were planted in these parts.
