# A transaction is one step

## The problem

Release 0.1.0 committed a block's definitions one after another, with its write among them. Each of these
was seen on a cluster of three nodes with no fault but a timeout or a frozen process:

- `BEGIN; TRUNCATE t; INSERT ...; COMMIT` showed readers an empty table, and with a 30 ms timeout left it empty.
- `TRUNCATE t; INSERT ...` without `BEGIN` acknowledged its rows and saved none. The last statement took itself for
  the whole transaction, and saved before its table was placed. The test of a frozen node found this, in its own setup.
- An upsert in `REPEATABLE READ` overwrote a newer row, and one from before an `ADD COLUMN` emptied that column.
- A node that had been frozen made `CREATE TABLE AS` with the types of a dropped table, and rounded 1.75 to 2.
- A write's name dropped the rows for a table that was made again, and was forgotten by a restore.

They have two causes. The catalog and the regions are different Raft groups, and nothing tied a change in
one to a write in the other. And a gateway binds a write by the catalog that it happens to know, which
keeps the meta group off the path of every `COPY`, but only `DROP` told the regions to check it.

## Definitions and rows in one epoch

Only the last of these was built. The others were rejected by reasoning, not by measurement.

| option | why not |
|---|---|
| `TRUNCATE` in a block is a `DELETE` | It is limited to one write's 256 MiB, cannot take back what expired rows gave a view, and does nothing for `CREATE TABLE AS` or `DROP` and `CREATE`. |
| Load a hidden table, then swap names | It covers one table. The block's other rows, and its conflicts, need a second commit point. |
| The catalog change decides, and epochs must cover the write | A region without a majority then stops all epochs, and a rejected write cannot take the change back. |
| Compute under the old catalog, and show readers the new one | New tables and columns must exist while hidden, and an epoch has two catalogs, each with its own view errors. |
| **The write decides, and its epoch is computed under the new catalog** | Chosen. |

The gateway prepares the definitions in the meta group, where they change nothing, and then sends one guarded write
that names them. A reader that meets it ends its pin just before it. The next attempt is a trial under the
changed catalog, and commits only if it has accepted the write. So the epoch is an ordinary one for every
reader, view and subscription, and a gateway may die at any point.

- It costs the write's region one epoch, which starts at once. Other regions lose nothing.
- A trial whose write is rejected is a wasted attempt for everyone. That needs a conflict in a block with definitions.
- A first idea was to let the attempt that meets the write fail, and try again under the new catalog. That wastes an
  attempt for every such block, and halves the slices of any backfill.
- A rejected write is judged once more under the old catalog, where it must be rejected again. Without that, a correction
  that takes a maximum would never learn what to look for, and its block would fail for ever.
- A truncation fills its views out of sight as before, and only the last step is held. While it is held its streams take
  no corrections, so a block that has both is refused.
- A new view is not part of the step. Holding the commit for its backfill would need the block's rows first.

One run of 20 s, on a debug build and a busy machine, had two nodes commit `TRUNCATE s; INSERT INTO s; INSERT INTO k` in a
loop, and killed one of them after 12 s. All 1,220 reads of `s`, `k` and a view of `s` saw one block whole. The 40 blocks took
0.6 s at the median, mostly waiting for each other. The one after the kill took 31.5 s, which is the dead gateway's deadline.
Giving a transaction up as soon as its node is known to be down would shorten that, and is not built.

## Gateways that have missed a definition

| option | cost |
|---|---|
| Ask the meta group before each write | A round trip for every `COPY`, and no writes without that group. |
| Use the five-second lease of roles | Safety would rest on a clock, and `ADD COLUMN` would wait 5 s whenever a node is down. |
| **Each write carries its catalog's version, and regions keep the oldest that a table allows** | A few bytes a write, and a look-up in a map that is nearly always empty. `ADD COLUMN` needs every region. |

The region only says "outdated". The gateway then fetches the catalog, and sends the same write again unless the
change matters to it, so a `COPY` with a list of columns never notices. A write that fails asks for the catalog too,
since the error may be the old definition's.

`ON CONFLICT DO UPDATE` is the one write whose meaning changes in the moment between a new column's epoch and the regions
hearing of it. So it is guarded, and its epoch compares widths. A plain `INSERT` into a keyed table stays unguarded unless
it was made from rows that it read or the table has a retention, so that bulk loads need no verdict.

## Names

- A name is kept with the ids of its tables, in ranges for each producer as before. Making the table a part of the name
  was simpler, but a repeat of a write to two tables, of which one was made again, would double the other's rows.
- A repeat is looked up only after its statement has failed, so a write that succeeds pays nothing.
- After `40003`, keeping the name for the next write would drop a different write in silence. The next unnamed write is refused instead.
- A backup needs the names of exactly its epoch: one too few doubles rows, and one too many drops them. Regions keep no positions
  for names, and would need one for every write. So a backup first has them note positions for three minutes.

## Torn or damaged

The log's last sync could not be told from a torn one, so a flipped bit there cut off an acknowledged write, which a lone
node cannot get back. A second sync would settle it, at twice the syncs. An unsynced marker costs one small `write`, and
settles it in every case but a power cut just after that sync.
