# Sealing view state

## The problem

A reading takes 5 to 7 bytes in its table, and about 80 in a utility's twelve views, for good. Joins keep every reading in case
its meter changes, and a window keeps its input and its output. All of it is rows with the time last, so no file of the store ever
grows old, and reading one hour reads the whole view. What expired rows gave a view is saved data, so none of it can be dropped.

## Where to seal

| seam | for | against | |
|---|---|---|---|
| In the store, as another kind of layer | Nothing is logged, and no deletes are needed. | Each replica cuts its layers differently, so three would seal, and could not share a cold object. The store would have to know what entries encode. | Not built |
| In each operator, with an arrangement for each bucket | A closed bucket is dropped for free. | Aggregates, joins, windows, tables, splits, backups and corrections would each need a second path. | Not built |
| Between them: a `StateRead` over the store, and a pass over each attempt's changes | No operator changes. Tiles are ordinary entries, so they commit, abort, replicate and are checkpointed with their epoch. | The owner pays in its epoch, and each sealed entry is deleted from the store by its key. | **Built** |

That seam is agreed with the store's and the operators' redesigns. It asks three things of them:

- History stays in sorted arrangements with the time in the key. Heads, tails and dimensions have arrangements of their own.
- A row that comes in order never scans such an arrangement by a bare prefix.
- Every version is read through `Layered`, and all changes pass through `Sealer::amend`.

Tiles are not Parquet. An entry must come back byte for byte, exact sums included, and a late row must find one entry in
microseconds. A tile is 2 to 6 kB, where Parquet's footer and page headers would be a large part. Tiles share the segments' bit packing.

One mechanism, the pass, seals, folds and merges. Deciding is the owner's alone and only in memory, since the log carries the result.

## Under each event

| event | what happens |
|---|---|
| Kill, abort, new owner | A slice is part of its attempt. The directory has each pass's cursor, so the next owner goes on. |
| Late row, correction, changed dimension | Operators read the sealed entry, and write a hot one or a tombstone over it. |
| Backfill | It writes hot entries, which are sealed once it has gone quiet. |
| Expiry | A sweep deletes as ever. That leaves tombstones, until the period is folded. |
| Split | Parents give entries, and children start with nothing sealed. No pass runs meanwhile. |
| Backup, restore | A backup has entries, so its format is unchanged. |
| `recover` | It reads through `Layered`, and amends the changes that take keyed rows back. |
| Subscription | The keys of a slice count as changed, and are found equal. Tombstones' keys are compared too. |
| Full disks | No pass runs. |
| Rolling upgrade | Nothing is sealed until format 6 is in force. |

## What it gains and costs

One node with three partitions took 20 days of 10,000 meters under the twelve views: 19 million readings, in two minutes. Both
runs had the same build and four cores each, side by side, at a load average of 130. So trust the bytes, and the ratios of the times.
Each is one run. The sealed views then equalled DuckDB's answers, those by meter for one meter in ten.

| | off | sealed by the hour | aim |
|---|---|---|---|
| Views' state for a reading, with what is hot or waits to be merged away | 86.9 bytes | **12.7** | 15 |
| Of that, in tiles | | about 7 | |
| Scanning the view by meter and hour | 168 ns a row | 78 | 20 |
| Scanning the view of `lag` | 134 ns a row | 41 | 20 |
| One hour of 480 | 41 ms of CPU | 14 | about 1 |
| One meter's 480 hours | 4.6 ms | 8.6 | |
| One row | 1.3 ms | 1.6 | |
| CPU for a reading that is loaded | 7.7 µs | **10.2** | no more |
| An epoch during the load: median; worst | 0.13 s; 0.42 s | 0.29 s; **1.79 s** | |

A tile has 1.4 to 1.6 bytes for a reading that a join or window keeps, and 4.9 for a meter's hour with its count, sum and extremes.
After only 48 hours the views took 43 bytes a reading, against 93. Hot entries, and deletes that waited for a merge, were most of that.

A scan no longer waits for decoding, which is under a tenth of its profile. Turning exact sums into doubles one by one (`Finisher::float`)
and into lanes takes a fifth. A sum whose remainder is zero is just its millionths, and could skip both.
Why one hour still takes 14 ms was not profiled by itself. A changed period makes a read scan the hot entries twice.

Days loaded in seconds make every epoch seal and merge, with up to eight slices' worth for each arrangement. That is the longer epochs.
Freshness at a live rate, and the cost on three nodes, were not measured.

## What went wrong

- **Two slices in one epoch.** A pass ended, and a merge began on its period in the same epoch. The second read a version that lacked the
  first's tiles. The crate's own model never met that, and the views' generated tests met it at once. An epoch now has one slice for each arrangement.
- **A window with late rows took 90 µs a row, against 5.** It scans each such meter by itself, and each scan decoded a tile in every
  period. A version now keeps the last tile of each period open, and a tile decodes only the values that are asked for. That case has not been timed again.
- **Merges scanned all hot entries,** though their periods were clean. Scans of hot entries were a seventh of the profile when days were loaded in seconds. Such a merge now leaves them alone.
- **A measurement sealed only half.** Its 20 days began ten days ago, and no time after the present is sealed.
- **An idle arrangement was never sealed to its end.** The rule that keeps passes from rescanning what they must leave also held back the last one.

## What is left, in order

1. **An independent test.** Every cluster test seals if `TIDEMARK_SEAL_EVERY=1s` is in its environment. The history check has passed so under kills,
   splits, restores and a cold store that is away, without a count of what it sealed. Power cuts, full disks and `recover` have not been run so.
2. **CPU.** Have the store drop a key range's entries before a time, in place of a delete for each. Merge tiles as lanes, without making entries.
   Read and encode a slice beside the epoch, since it needs only the base version. Charge open tiles and slices to a budget.
3. **Reads of one key.** They open a tile in each period, and never count as at hand. Keep decoded key lanes across queries.
4. **Cold tiles.** A finished period's tiles never change. So its owner can join them into objects beside the epochs, read those back, and
   have one epoch replace each tile by its object, offset and checksum. That part is easy. The hard part is that no epoch may wait for the store, and
   an aggregate's merge has no gate at which a late row could wait for its tile. Rows with cold times must wait at the readers' gate until their tiles are
   cached, as a backfill's slices do. Deleting objects needs the claims of the cold tier, and folding a cold period must run beside the epochs.
5. **Splits and backups by tile.** Children can share a parent's periods under a filter on the key's hash, until the next merge.
6. **Backfill into tiles,** for views whose partition key is the stream's. It can add whole periods at one epoch.
7. **Expiry by period.** A period that is wholly past a retention can go without tombstones.
