# Resident keys, and what else a row of `dense` was spared

## The problem

We wanted to halve the CPU for a row of `dense`, and to run `small` on 1.2 cores in place of 4.2. **Neither was reached.** An account of the last release
had seven views over latest rows at a fifth of all CPU. Each touched key became a letter, and was sorted, looked up, and copied into a new [mirror](short-epochs.md). Two aggregates over those
rows stored 46,000 entries in every epoch.

**Every figure here is from a 32-core machine at a load average of 60 to 200, with no cycle counters.** An epoch's CPU time there varied by half from one run to the next. Counts are exact.

## What each change gains

Two runs of `profile ms=100 readers=3`, side by side, from one build with a switch for each change: all off, and all on. The figures are sampled CPU ms for an epoch of 300,000 rows,
over epochs 61 to 149. The second run's are scaled by 0.93, so that the code which no switch touches takes the same time in both. Floors are estimates.

| change | where | off | on | floor |
|---|---|---|---|---|
| A top's mirror is addressed by slot, through a numbering of its keys that outlives the epoch | All tops' tasks | 35.3 | 26.2 | 5 |
| An aggregate over a top waits with it | One replica's store | 84.2 | 72.7 | |
| | Merges and owners' combines | 61.9 | 64.2 | |
| A join makes no pairs when a right row is only replaced, and nobody could tell | All joins | 15.6 | 10.5 | |
| A sum's scale is guessed from 64 values, and not found by a slow pass | Cutting terms | 11.6 | 7.6 | 3 |
| Partial results reach their own partition as they are, in *bundles* | Flushing and gathering | 42.4 | 41.2 | |
| Waiting rows are scattered to their stripes, and not joined and then gathered | Sorting | 6.1 | 4.9 | 2 |
| All | Readers and owners | 418 | 392 | |
| | Entries staged, epochs 61 to 129 | 140,700 | 94,800 | |

The run with all off still changes mirrors in place, and hands tops their rows without letters. Those two were not measured alone.

| other changes | before | after |
|---|---|---|
| [Huge pages only while they are at hand](bugs/huge_pages_stall_a_node.md): faults' share of the nodes' CPU, `dense` slowed down | 66% | 5% |
| A prefilter gets a cycle to meet its groups. Entries in an epoch at 50,000 rows/s | 44,900 | 25,600 |
| Their CPU ms, with one replica of three | 179 | 176 |
| Stage threads are kept; a cancelled read of deferred rows ends; a scan keeps its layers in order; a mirror's groups are not compressed | Not measured alone | |

Two clusters side by side ran `dense` at a quarter of its speed, before bundles. They took 3.29 and 2.93 s for a million rows, in 27 and 35 epochs. Both were starved, and fell behind.

## The other workloads

They ran side by side at a tenth and a fifth of their rates, and still fell behind, so these are mostly costs of epochs. CPU-seconds for a million rows, in three rounds:

| | second | third |
|---|---|---|
| Before | 48.9, 40.7, 44.1 | 210, 171, 173 |
| Before, without huge pages (third round) | 48.0 | 181 |
| After, without bundles, and with our first rule for huge pages | 52.1, 43.5, 46.3 | 222, 187, 189 |

**So they were 5 to 9% dearer.** Lacking huge pages accounts for all of that in the second, and half in the third. The rule now waits for a stall. It has not been measured again.

## An aggregate over a top

| option | why, or why not |
|---|---|
| It keeps nothing, and reads each touched group from the top | It needs a new operator, and new ways to read, subscribe and import. Only new cohorts would get it. Not built. |
| The usual tasks feed its mirror | If a gate between them had a backlog, a new owner's mirror would get those changes twice. Not built. |
| **It is one more target of the queue, and the top's task feeds both its forms** | Built. No graph changes, and whatever reads a deferred target reads this one. |

Its mirror keeps every value of a `min` or `max` in the group, so that no second arrangement needs one. That is why it is made by aggregating the top, and never from stored groups.
A mirror is no longer written out when its queue ends: the last drain brings the stored form level, like any other.

| under | what happens |
|---|---|
| A kill, a restore or `recover` | Mirrors are lost, and made again from the queue. Its header names the aggregate. |
| A backup, `read_epoch` | They have the queue and the top. The top stays in history even if no view shows it. |
| A fill or `TRUNCATE` | A new cohort has its own queue. Rows of history come as letters, and reach both forms. |
| Expiry | No top expires. An aggregate with a time among its keys may have, and does not qualify. |
| A correction | The top's mended rows are copied to its stored form, and that change goes to the aggregate's too. |
| A backlog before it | It is left out until a minute after that has gone. |

## Wrong guesses

- **Half of the entries would be half of the store.** A third of them went, and a seventh of its time. Keys that change in every epoch die at the first sieve, and were the cheap ones.
- **A slot would cost 35 ns a key.** It takes about 130 here, mostly in misses of a cache that 32 busy cores shared.
- **Bundles would save two thirds of packing and unpacking.** Merging a group of 400 cold bytes costs nearly what reading its 100 packed ones did.
- **Smaller batches would stay in cache.** With 8,192, 4,096 and 2,048 rows an epoch took 591, 603 and 624 ms.

## Where the rest is

Shares of all nodes' CPU in that slowed cluster, without readers:

| | % |
|---|---|
| The first stage: each row at once 13, drains 6, the queue 3 | 22 |
| Later stages: merges 5, tops 3, joins and windows 3, rollups 2, maps 2 | 18 |
| Clients' threads | 14 |
| Raft and the log | 13 |
| The store | 10 |
| Segments | 7 |
| Readers, and the exchange | 7 |

No function of ours has over 3%. These were weighed by that profile, and not built:

| idea | why not yet |
|---|---|
| Drains take kept totals | It saves up to 4 of the drains' 6. But the groups that no rollup needs would be tallied in every epoch, and each total is a cold miss. |
| One numbering for the prefilter, the combiner, the mirrors and the rollups; rows of vectors | All numbering is about 4, and all adding 3. Each might lose half. |
| A node's partitions run as one | State does not say which bytes of a key choose its partition, so one task's edits cannot be divided among the logs. The stores would not gain. |
| Filters in memory for layers from the log | The best of these for `small`, where look-ups are a fifth of the owners' time. |

At 2,000 rows/s an epoch still stages 5,000 entries, and three stores take more than the owners. That cost follows the number of partitions, so the most
that `small` could gain is from founding fewer, once they can be split.

## Planted bugs

Fifteen were planted, one at a time, and the tests of deferral catch each: mended rows that miss the stored aggregate; the usual tasks feeding it too; a backlog that does not
keep it out; a read that keeps a group which has gone; a read by an index that ignores waiting rows; its mirror made from stored groups; a mirror that drops new keys, ignores letters, or takes
-0 for a key; a bundle that loses a value, or goes to the wrong partition; pairs skipped beside an extreme left row, or an extreme right one; scattering that loses NULLs; and no time to warm up.
Two, the mirror from stored groups and the ignored letters, first got through, and have tests of their own.
