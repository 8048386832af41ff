# Replicating view state every epoch, or replaying it

## The problem

Every epoch logs its changes to view state on three replicas: 60 MiB at 3,000,000 rows/s, mostly new
values of the same entries as a second before. Views are a pure function of the pins, and the pinned
rows are already on three disks. So the changes could be saved only now and then, and worked out again
after a failure. [baseline.md](baseline.md) named that as the first thing to try. We built both.

## The second way

It is commit `293095cf94ade6ec41980dacb91ce40a35e6da9b`, turned on by `TIDEMARK_SAVE_EVERY=8`, and the
next commit removes it.

- An owner holds an epoch's changes in memory. Every eighth epoch it merges what it holds, and stages that.
- The epoch's record names the holders and the last saved epoch. Reads go only to a partition's holder,
  and regions flush only as far as the saved epoch's ends.
- After a failed attempt or a change of owner, the next attempt starts from the saved epoch and reads
  everything since as one wide epoch.
- That gives the same views only for plain appends. So an epoch with a keyed write, a correction, a
  fill or a new catalog is saved at once.

A replay counted its rows twice in the statistics, which we did not mend.

## Measurements

`tidemark bench --profile dense --no-changes`, one release binary, on a 32-core AMD EPYC machine that ran
nothing else. Much of its memory had been touched beforehand. **Each figure is one short run**, and
all six were valid.

| | every epoch | every eighth |
|---|---|---|
| **1 s epochs, 32 s:** CPU-seconds for a million rows | 1.94 | 1.91 |
| freshness p50, p99 | 1.00 s, 1.53 s | 0.89 s, 1.52 s |
| epoch p50, p99 | 478 ms, 609 ms | 338 ms, 568 ms |
| sent between nodes | 309 MB/s | 207 MB/s |
| reads of up to 1,000 rows, p99 | 19 ms | 23 ms |
| **500 ms epochs, 24 s:** CPU-seconds for a million rows | 2.60 | 2.44 |
| freshness p50, p99 | 0.69 s, 0.98 s | 0.60 s, 1.00 s |
| sent between nodes | 438 MB/s | 256 MB/s |
| **A node frozen for 10 s:** worst freshness | 4.53 s | 4.55 s |
| normal again after | 3.2 s | 2.9 s |
| reads refused with `40001` | 0 | 51 |

The freeze came at one moment of the cycle of eight, and we do not know which, so the longest replay
may be worse. The fleet was not run both ways.

## Why every epoch is replicated

1. **Replay does not move the number that matters.** One epoch in eight still saves everything, and it
   decides p99 freshness. The median gains about 0.1 s.
2. **It saves 2% to 6% of the CPU,** which single runs can hardly tell from nothing. We had expected about
   0.13 µs a row. Probably the owner's merge, and dashboards that must ask three nodes in place of their
   own, take back much of what the followers save. We did not profile that.
3. **It loses history.** A held epoch is on one node. When that goes, the replay makes the newest
   epoch but not those between, so `read_epoch`, a repeatable read and a subscription all fail.
4. **The full workload could not use it.** Keyed tables change five times a second, so every epoch is
   saved. Replaying those needs one pass for each epoch, with the recorded verdicts.
5. **It would couple a fleet's failures.** The loss of any one owner makes every region be read again,
   and while one region has no live replica, no epoch can commit. Today that region merely lags.

What replay does save is a third or more of the bytes between nodes. Packing numbers more tightly
([owners.md](owners.md)) took over a quarter off the staged bytes, at none of these prices.

## Wrong guess

We took replication for most of an epoch's fixed cost. With it nearly gone, a second epoch each second
still added 0.53 µs a row, against 0.66. The rest is the owners' and readers' work for each group.
