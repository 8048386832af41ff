# Going on from survivors that disagree

## The problem

After two of a group's three replicas are lost, each group goes on from a different moment. Writes,
names and moves span groups, so taking each group as it is leaves halves of them. And if the meta
group goes back, everything else still refers to the future that it has lost.

## The rule

`recover` halts the meta group and every region, and finds the *common* epoch, the newest that all
survivors cover. It returns to that, and applies again every later write that survives whole. It does
not ask what a write had read. Instead it fences each table that cannot be known to be right:

| fenced | because |
|---|---|
| A later write that stays has updated, deleted from or truncated it, or has written a key of it. | It may rest on a lost write, or its order may be lost. |
| A write looked for rows to change in a later epoch, and found none. | A lost write may have hidden them. |
| Two regions have writes of its keys that no known epoch has taken in. | The next epoch orders them by region, and a lost one may have ordered them otherwise. |
| It was created, widened or truncated later. | The definition stays, and the rows of its transaction may be lost. |
| A region has deleted its rows for a `TRUNCATE` that the catalog has lost. | The other rows return. |
| It is *stuck*, as below. | It may have part of a lost write. |

So a stream that only got inserts serves at once, and so does a table that no surviving write touched.
If the survivors lack nothing, no later write stays, and only the third line can apply.

The views of a fenced table are rebuilt and kept up like the others, and only their reads are refused. So `ACCEPT` takes no time, and a
correction that comes before it reaches them. Inserts go on, for refusing them would lose new data over old.
The fence is part of the catalog, so it outlasts restarts, backups and a second `recover`.

## Why no server can tell

Each pair of pasts leaves the same bytes on the survivors, and needs another outcome.

- **An update.** A surviving write sets `v` to 1, and the partition has lost the version that it read. In one past it read the common epoch's row,
  and must stay. In the other it read a lost write's, whose effect it would keep in part. A hash of the row that was read would tell these two apart,
  but not a write that chose its rows by another table.
- **An order.** Two writes of one key overlap in time, in two regions. The records and the partition's versions are lost. Either was the last.
  To know, each region would have to log every epoch's pin before it commits, which is one more round of replication in each epoch.
- **A stuck table.** A lost upsert's row is in the partition, and the history is gone. The key had a confirmed row before, or none.

## How it is done

- **A write falls only if a part of it is lost**: its entry, its verdict, a definition, or a deletion from a stream. A correction's note
  names its intents and the writes of its rows, so that is known exactly. Letting a correction of a fallen write's rows stand would double them.
- **Keyed tables are made anew from the common epoch**, with the standing writes in their order.
  That drops lost writes' rows, and also mends a partition that lags.
- **The order is that of the epochs which the writes follow**, and then that of the regions' logs. With the records that is exact. Without them, a keyed write
  has logged the newest epoch that had committed when it was sent, so only writes that overlapped in time can change places.
- **A write logs its misses**: each table in which an `UPDATE` or a `DELETE` found no row, with the epoch that it read.
  A region keeps the newest such epoch for each table, also through a flush.
- **The writes beyond the newest record are one more epoch**, if anything shows that later epochs
  committed: a partition's version, a flush, a verdict, the epoch that a write follows or missed in, or a table or
  column that the catalog lacks. The first new epoch then begins at the regions' ends. Otherwise the
  writes that only insert are pinned again, which spares the views a rebuild.
- **A write that needs a lost definition falls**, even if it only inserts. A lost column that it left
  NULL does not count. The plan carries its name, since some replica may have flushed it.
- **The halt is a revived group's first new entry.** A revived meta group would otherwise begin an
  attempt at once, under a number that partitions may hold with other contents. A region's halt also
  records where its log ended, which the padding then hides. The plan is logged before any region
  acts on it, so a second run finishes the first one's work.
- **A partition takes rows back by an ordinary attempt**, the difference between two versions of each
  keyed table. An entry that said "go back to this version" would part the replicas, for they differ
  in how much history they have.
- **A region takes a write back with a tombstone**, whether or not it has flushed it, for replicas
  differ in that too. Its list of the latest guarded writes is trimmed only by the log, so all free
  the same names.
- **Guarded writes are not judged again.** Those beyond the newest known epoch whose regions have
  logged no verdict may have been rejected, and fall. In the first draft a gateway that
  still waited for such a write would have seen the next epoch pass it without rejecting it, and
  confirmed it. So the meta group notes where each region was rewound, and has no verdict before that.
- **Definitions do not go back.** That would undo a `REVOKE`, lose a new table's surviving rows, and
  let a replica merge segments under a definition with fewer columns. The newest catalog and topology
  that any node has are adopted.
- **Epochs, attempts and catalog versions begin a new era.** Caches by number then need no clearing.
  A region acts on and is read at only the records of its own era, which also holds back a node that has not yet heard
  of the recovery, and a replica that has not yet applied it.

## What was dropped

- **Returning everything to the common epoch** was the first rule. It was simple, and lost confirmed
  writes in which no lost node had a part.
- **One epoch for each table** was weighed. It needs records of what each entry touched, and one lost
  update would still take all the table's later ones with it.
- **Judging each update by the row that it read** was the second rule. Each key's states were found by bisecting its partition's versions, and matched with
  the surviving writes by a hash of the value. An update fell if no surviving write explained its row. Values repeat, so it erred both ways. Three fixes
  ([one](bugs/recover_credits_lost_write_to_earlier_one.md), [two](bugs/recover_keeps_update_of_repeated_value.md), [three](bugs/recover_counts_earlier_write_of_a_value.md))
  each left a case, and it [took back 7 of 60 sound updates](bugs/recover_lacks_old_versions.md). Whatever it guessed was served.
- **Fencing only the tables that the old report named** would have missed [the `DELETE` that found no row](bugs/recover_revives_row_deleted_twice.md).
- **An empty part for a miss.** It would make a transaction that otherwise only inserts a guarded one, which waits for its epoch and falls with a lost verdict.

## What it cannot do

- A table is *stuck* if a region has purged what it deleted or has forgotten its guarded writes, if a
  partition has let the version go, or if a flush has dropped a keyed table's rows or a correction's
  note. So is a keyed table whose later rows pass 48 MiB, and a table whose writes need a lost
  definition, once they are flushed or their list passes 2 MiB. It stays as each survivor has it, and a partition that lags takes the surviving rows that are newer than its own.
  With many regions, one of them has always just flushed. So a flush that is due only by age leaves
  the last period's keyed rows and corrections, and what follows them, for the next, and takes nothing while epochs stand. One that is due by size does not.
- An update that stays carries the effect of a lost write that it had read. If that one is sent again, `v + 1` counts twice. The second rule mended this where it
  guessed right. Now the operator does, before the table is accepted.
- A write that only inserts stays, unfenced, whatever it had read. Its client may have read lost rows too, and no log shows that.
- A definition is lost if only nodes that have stopped since knew it.

## Cost

An operator must accept tables that may well be right, and their views wait for that.

Each region keeps up to 256 KiB for its latest guarded writes, and the names of its unflushed ones, in memory and in its checkpoint. A slow
region with keyed rows or corrections holds up to two minutes of writes in its tail, where it held one. A write without misses takes one byte for them. Every
recovery ends the history of epochs.
