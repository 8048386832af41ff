# Statements of any size

## The problem

`INSERT INTO big2 SELECT * FROM big` ran for 26 s on 50 million rows, and then gave `53200` on nodes of 4 GiB. Five million keyed rows failed too.
A write was held whole three times: by its gateway, by its region's tail, and by one epoch. Those that did fit held up every dashboard for as long as that epoch took.

## The options

Only the last was built. The others were rejected by reasoning.

| option | why |
|---|---|
| Log the rows in their table, hidden, and reveal them in one epoch, as a move does | It writes each row once, and a table without views is never unreadable. But fills, `TRUNCATE`, expiry, summaries of expired rows, moves, cold objects and later backups all choose rows by position, and each would have to learn of rows that appear behind it. It does nothing for keyed tables. |
| Fill a second cohort out of sight, and swap it in, as `TRUNCATE` does | The only way to keep the table's own dashboards live and atomic. It reads the table's whole history again, and loses what expired rows gave the views. |
| Let readers see the pieces as they come | It gives up the first promise about writes. |
| Keep the rows on the gateway's disk | After the commit they would have one copy. |
| **Spool them in the regions, commit, and apply them as ordinary writes** | Each row is logged and flushed twice. In return, every other feature sees only what it already knows. |

It is built from parts that existed. The spool's id is set aside by an open transaction, which has a deadline that the gateway renews. The commit is a definition.
A piece's number is a source's offset. A piece waits for admission like any late write, and readers wait as for a view that is behind. There is no new log entry.

A piece is stored as one opaque value, so applying it decodes nothing, and it can be encoded before its table has an id.

## Keyed tables

No piece may be rejected after the commit, so the gateway checks before it what an epoch would. It locks the table, and fails if any write has reached the table since its read.
Preparing the commit stops the table's clock, and the gateway then checks its oldest row.

**A wrong guess.** We first looked for conflicts with the comparison that subscriptions use. That is right only for two versions that follow each other, and would have lost updates.
The meta group now notes the last epoch that wrote each table.

## With other features

| beside | a spool |
|---|---|
| A kill | Before the commit, it is deleted 30 s after its gateway has gone. Afterwards each region's next leader goes on from the offset. |
| A fill | Its writes are history or changes by their positions. If the table has a retention, the fill [starts only after the last](bugs/new_view_takes_part_of_a_spool.md). |
| Expiry | The clocks of the table and its views stand still, so no reader keeps a bucket with half of the rows. |
| `TRUNCATE`, `ALTER TABLE` | The meta group has one wait for the other. An `ALTER` before the commit fails it, like any write. |
| A source | It goes on for a stream, and waits for a keyed table. |
| A split | The regions of its pieces stay. Its rows move home later, like those of any load. |
| The cold tier | Pieces never go cold, since the catalog does not list their stream. |
| Backup, restore | A backup takes an epoch without a committed spool, and has no pieces. |
| `recover` | It gives the spool up. It fences the table if the spool was being applied in or after the epoch that all survivors have. |

Each region keeps a spool's last offset for good, about 20 bytes, to refuse a deposed leader's piece.

## Left

- All rows pass through the gateway. A query's fragments could spool their own, but a task may run twice, so the commit would have to list the pieces of those that counted.
- A table without views could be read meanwhile, by leaving the applied pieces out.
- A new table could take its rows directly, and skip the second write.
