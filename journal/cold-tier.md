# The cold tier

## The problem

200 TB of readings would take 600 TB of disks, and rebuilding a node would copy all its years. Reads
had one good seam, `Contents` in `segment/checked.rs`. But replicas flush, merge, purge and expire each by
itself, so no two have the same files, nor even the same rows on disk.

## Options

| option | verdict |
|---|---|
| Each replica uploads its own segments | Three copies, and a rebuilt replica must still get its own. |
| Make flushes and merges deterministic | They depend on each node's memory. It would tie the write path to the slowest replica. |
| The leader uploads a range of positions, and logs the objects | Chosen. Positions mean the same everywhere. A replica hides what it still has of them, and deletes a segment once all of it is cold. |

## What the first sketch got wrong

"The leader uploads, and the others drop their copy" gives wrong answers in two ways.

**Deleted rows return.** A follower purges a row and forgets its tombstone, while the leader has yet to. The leader's
object has the row, and on the follower nothing hides it. Sending tombstones with the entry has no bound, and
freezing purges for each upload stops them while the store is down. So the leader *promises* an epoch whose deletions
every later object leaves out, and no replica forgets a later tombstone. A promise needs no store. Each object says
through which epoch it is purged, and a tombstone stays while some object may have its rows.

**Expired rows count twice or not at all.** Each replica sums up the extremes of the segments that it has
expired. Once they share objects they must share that summary, so the entry carries the leader's, and objects expire only
through the log. A replica that has expired rows beyond the cold range records a gap. To keep that rare, a
segment that expires out of turn waits to go cold with its neighbours.

`storage/tests/region/cold.rs` runs three replicas at their own paces against a model.

## Deleting objects

Mark and sweep by listing was the first plan. It deletes whatever it does not know: a clone's new objects, or
those of a log that `recover` has lost, which may be the last copy of their rows. So names are logged *before* the upload, and only
logged names are ever deleted. A name becomes *loose* when its upload is overtaken or its object replaced. It is deleted after
`epoch_history`, once every replica says that no scan or backup holds a list with it. A leader that was paused, and uploads
after its names were swept, deletes them itself. If it is killed just then, the object stays for good.

A clone has the original's id and lists. So accepting a copied folder makes the cluster give up its right to delete.
A snapshot of disks looks like a restart, and only the store can tell them apart:

| option | verdict |
|---|---|
| A token in the log, advanced before each deletion | Whoever deletes first wins. A copy that drops a table would beat an original that has had nothing to delete. |
| That token, advanced by the clock | A new catalog every few seconds, or a write to the store for each region. `recover` can lose the token. |
| A token for each node's folder, advanced by the clock | Chosen. It needs no log entry, so `recover` and restores do not touch it. It costs a node one write and three reads in 10 s. |

A token is saved in the folder before it goes to the store, so a kill between the two leaves one that the folder knows. A node that starts
reads for two rounds, writes in the third, and agrees to deletions once its token has stood until the fourth. Every replica must agree.
That takes the place of a conditional write, which a shared folder lacks: of two that start together, both go on only if a write lands
a whole round late, and then for one round. A replica reads its token again before it agrees, for it may have been frozen, or copied with its memory.

An original that is stopped, or cut off from the store, writes no tokens. These signs are left:

| sign | what follows |
|---|---|
| Another address | The node refuses to start. |
| Another machine id or host name, or another ext4, Btrfs or ZFS file system | The folder is *displaced*. |
| Its old path still has the same folder | The same. A rename leaves nothing there. |
| It has some of `stamp`, `claims` and `place`, but not all | The same. |
| Its own address leads to another process of its cluster | The cluster gives up deleting. |
| A process that has written a token finds a foreign one | It is an original that was overtaken. It spoils the claim, so that both clusters give up. |

One displaced folder is an ordinary move of a disk, and must need no operator. So the cluster gives up only if a majority of the meta group answers and
none of those is in its place. Asking every node would take a connection for each pair. An emptied node asks too, or it would vouch for the clone that it joins.

### What no server can tell

Take a run in which a cluster loses power and returns an hour later. Take another in which a snapshot from that instant starts an hour later, where hosts,
file systems and addresses read the same, while the original has been out of reach of both it and the store. Each file, object, message and clock is the same in both.
The first must come to delete without an operator, or no restart would ever free space again. So the second deletes too. A longer wait only changes the hour.

Two things can differ and still say nothing, as they also change in the first run: a container's name, and the id of a file system such as XFS, which follows its device's number.
And an original that *starts* after its copy has written a token is in the very state of a late snapshot, so it gives up, and may not stop the other.
Its lists still name every object, so a read of a deleted one fails with `58P01`.

## What a replica remembers

About 230 bytes for an object: positions, rows, the bounds of times and of the key, and where its trailer is. All else
that a manifest has for a segment is a section of the object. So a read is two round trips, trailer and then pages,
and other columns prune only after the first.

Objects are encoded anew, with doubles as doubles. Segments store short decimals as `DECIMAL` with a scale for each file,
and a reader that takes its schema from the first file would round the others.

## Under each event

| event | what happens |
|---|---|
| Kill | The list is in the tail, so in the log and in checkpoints. Each step is conditional on the last. |
| Fill | A slice stops above the first object that is not in the cache, and sends for it. No epoch waits for the store. |
| Move | An arrival goes cold only once every readable epoch has it. An object says whether its rows are at home, so a restart does not read them again. |
| Correction | Tombstones hide the rows, and the leader writes the object again once no readable epoch has them. |
| Expiry, `TRUNCATE`, `DROP` | An entry removes the objects, and has every replica refuse the epochs that had them. |
| Backup, restore | A backup reads objects like any piece, and holds them. A restored cluster has a new id, and so its own folder. |
| `recover` | A halted region takes no step. A rewind ends uploads, and marks the objects that it reaches as unpurged. |

## What it costs

Doubles as doubles make an object 12 to 14 bytes a row, where a segment has 9.6. One scale for a whole table would need every later value to fit it.

The benchmark ran at 400,000 rows/s for 75 s without analysts, with `cold_after = '10 seconds'`, alternately without and with a store. All 30 million rows went cold,
and no answer was wrong. The load average was 140 to 210 on 32 cores, so freshness says nothing, and the third pair was not valid.

| pair | CPU s for a million rows, without | with | p99 freshness, without | with |
|---|---|---|---|---|
| 1 | 6.73 | 6.42 | 2.4 s | 5.5 s |
| 2 | 6.65 | 6.30 | 7.5 s | 10.5 s |
| 3 | 4.82 | 5.79 | 61 s | 6.6 s |

A lookup over about 19 objects took 70 to 150 requests: a trailer for each, then a dictionary and a page for each column. Joining ranges that lie
close would save some. Its p95 was 900 ms against a target of 200, and 276 ms with no delay at all, so it must be measured on a quiet machine first.

## What still grows with the history

**The list of objects.** `costs_by_the_number_of_objects` (storage, ignored) gives, as the best of 20 in a development build:

| objects in a region | a lookup | a leader's idle round | applying a step | in each checkpoint |
|---|---|---|---|---|
| 1,000 | 7 µs | 31 µs | 13 µs | 77 kB |
| 10,000 | 87 µs | 0.34 ms | 0.14 ms | 750 kB |
| 100,000 | 1.1 ms | 4.0 ms | 1.3 ms | 7.5 MB |

200 TB in 12,000 regions are 1,200 to 2,500 objects each, so an index was not built. If a region ever has 100,000, put each 256 neighbours'
descriptions in an index object, and keep only its bounds. Scans would then need to wait for the store before they can list their pieces.

**View state** (a design, not built). Old time buckets stay on the partitions' replicas for ever. They are not final, since a correction or a late row
may change any, so a sealed bucket must stay writable.

1. Only an arrangement whose keys begin with the bucket can be sealed by range. Others need that order first, which is a new `Cohort::LAYOUT`.
2. A partition's leader writes a range of old keys, as of a version that has left the history, as one run in an object. The steps are this tier's.
3. The entry makes that run the bottom layer of the range, and replicas drop its older entries from their own layers. Later changes lie above it, and their deletes are kept until it is sealed again.
4. The hard part is that an epoch reads state to change it, and must never wait for the store. Input for a sealed range has to wait in the view's backlog until its blocks are in the cache, as a fill's slice does. That would make a dashboard wait for the store after one late row, unless the change is kept as a deferred row that reads add in.
