# Spreading the views' work over a large cluster

## The problem

With 100 million meters, 600 nodes took 5.4 million rows a second while their machines were 80% idle. Only 25 nodes computed views, and 24 read.
Split by hand into 150 partitions they took 8.5 million, still 72% idle, and then the readers carried every row.

## What was built

| role | rule | why |
|---|---|---|
| Readers | They double while each has over 250,000 rows a second, and halve under a quarter of that. | They hold no state. The rate counts, and not the rows of an epoch, which follow its length and would feed back. The main job has 125,000 for each, and so keeps its 24. |
| Owners | The partitions are split once the median owner has computed for 150 ms in every epoch of a minute, by a factor that aims at 75 ms. | A split copies all state and cannot be undone. The median leaves out a hot key, which no split helps. The main job has 31 ms. |

Backfills and backlogs start the minute again, and so does a fixed `epoch_interval`. Half of the nodes at most take each role.
Above 48 owners, readers [send through hubs](hubs.md).

**The thresholds come from one run's tables, and no gain is measured.** One machine has no idle nodes to spread to. Unit tests cover the two rules. So it is off.

## Not built

- A source with eight times the median's rows is still read whole, by one reader. The digest allows parts now.
- A source with over 2 MiB combines its rows itself, and still sends them through its reader.
- Partitions never merge again.
