# Adding regions

## The problem

A cluster of three nodes had 12 regions for good, so at most 12 nodes ever led its writes. A region is where three things meet: a producer's write names, the order
of its writes, and the home of a `shard_by` key.

## Options

| option | outcome |
|---|---|
| Split the Raft group and its segments, as CockroachDB splits a range | Segments are sorted by key and not by hash, so each would be rewritten, cold objects too. A row's identity is its region and position, which corrections and fills rest on. |
| Hash again over the new number, and let rows move home | Nearly every old row would be misplaced. Every lookup would read all old regions until a quiet time, and a row can move only once. |
| Empty new regions, each with one parent, and a key keeps its earlier homes | Chosen. Nothing is copied but names. A lookup reads at most one more region for each split. |

The price: a table that is older than a split no longer has each key in one region, so its joins and groups on that key exchange rows. That stays so even once its old rows have expired.

## The protocol

A write says by how many splits it was routed, and a region takes it only at that count. A new region has a count of zero until its parent has stopped taking those producers, an epoch
has passed that point, and the names are copied. There is no coordinator for this part: each leader compares its region's count with the newest epoch's.
That also mends a region that `recover` has taken back to before its split. A first plan logged the progress in the meta group, and would not have.

Founding the new groups was the harder half. A first election takes all three founders, and one may die. A single founder that goes on alone could come back beside its
successor, as a second leader. So the unused regions are founded again in a later round, with terms and generations past all earlier ones, and are used only once all
have a leader of the current round. A late request to found then finds nothing older to replace.

The simulator then showed an earlier round electing a leader just before the next did. With two founders removed it could have kept its majority, and taken writes that no epoch
read. So only one founder of each region is replaced. If a second is lost too, the split waits until a node runs at that address again.

| under | a split |
|---|---|
| A kill | Goes on. Every step can be repeated. |
| A fill, expiry, `TRUNCATE` | Their positions are by region, and a region that they do not list had nothing then. |
| `DROP`, `ALTER TABLE` | A new region inherits what its parent refuses. Whoever tells the regions asks afterwards whether there are more. |
| A correction, a move | Is rejected if it read before the split, since a row could move to a home that the correction has not listed. |
| A backup | Takes an epoch after the copying of names, or one before which none were copied. |
| A restore | Places rows and names by the new cluster's regions. No split begins during one. |
| `recover` | Unused regions are placed and founded anew. Earlier epochs count the new regions as empty. Inherited names are void, and [each child inherits again](bugs/inherited_names_outlive_their_writes.md). |

## Measured

Halvard's 150 views at 30,000 rows/s from 48 producers, on 24 local nodes. One run each, on a very busy machine, so trust the CPU and not the times.

| founded with | regions, partitions | cores | busiest node | worst staleness |
|---|---|---|---|---|
| 24 nodes | 96, 24 | 5.5 | 0.51 | 0.8 s |
| 3, and 21 joined under load | 96 after 14 s, 12 | 4.3 | 0.55 | 1.0 s while it grew |

No write was refused, and the slowest took 0.4 s. At this rate fewer partitions cost less. They would be the limit once twelve owners are saturated, which was not measured.

Partitions have since been [split too](partition-splits.md).
