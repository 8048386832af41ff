# Going on from survivors that disagree

## The problem

After two of a group's three replicas are lost, each group goes on from a different moment. Writes,
names and moves span groups, so taking each group as it is leaves halves of them. And if the meta
group goes back, everything else still refers to the future that it has lost.

## The rule as built

`recover` halts the meta group and every region, and finds the *common* epoch, the newest that all
survivors cover. Each later write then stands or falls by itself. It falls if its entry or one of its
intents is lost, or if it changed a row that such a write had written.

- **Lost writes are known only by their traces.** No record says what a lost entry touched. But a
  keyed row carries the epoch that wrote it, so the row that a guarded write read is looked up in that
  version of its partition. If no standing write explains it, a lost one wrote it. A correction's note
  names its intents and the writes of its rows.
- **Keyed tables are made anew from the common epoch**, with the standing writes in the order of their
  epochs. That drops lost writes' rows, and also mends a partition that lags.
- **Where the meta group has lost the records**, the order comes from what each write had read, and
  from the values that the partition's versions show. If neither tells a key's last write, nor does one
  region's log, the table is named.
- **The writes beyond the newest record are one more such epoch**, if anything shows that later epochs
  committed: a partition's version, a flush, a verdict, the epoch that a write follows, or a table or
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

## What it cannot do

- A table is *stuck* if a region has purged what it deleted or has forgotten its guarded writes, if a
  partition has let the version go, or if a flush has dropped a keyed table's rows or a correction's
  note. So is a keyed table whose later rows pass 48 MiB, and a table whose writes need a lost
  definition, once they are flushed or their list passes 2 MiB. `recover` names
  it. With many regions, one of them has always just flushed. So a flush that is due only by age leaves
  the last period's keyed rows and corrections, and what follows them, for the next, and takes nothing while epochs stand. One that is due by size does not.
- A definition is lost if only nodes that have stopped since knew it.

## Cost

Each region keeps up to 256 KiB for its latest guarded writes, and the names of its unflushed ones, in memory and in its checkpoint. A slow
region with keyed rows or corrections holds up to two minutes of writes in its tail, where it held one. Every
recovery ends the history of epochs.
