# A transaction commits once, and its name covers all of it

## The problem

In 0.2.0 a text could commit in several steps. `ALTER SYSTEM`, a view's replacement and a `CREATE TABLE AS` whose table was read took effect at once,
and outlived a later failure. A name covered only some of the steps, and a repeat committed the others a second time. Three fixes had added cases to that, and two
more bugs were open in it. Three kinds of repeat got an error that called a saved write unsaved. Through PgBouncer, the manual's recipe lost 28 and 39 of 1,200 writes.

The options below were weighed by reasoning and by tests of what they answer. None was timed. A write that succeeds sends no more messages than before.

## One commit

| statement among others | option | verdict |
|---|---|---|
| `ALTER SYSTEM`, `ALTER MATERIALIZED VIEW`, a replacement | Run it after the commit | Its own failure leaves the rest. |
| | Hold a replacement's fill for the commit | The commit would last as long as the fill, and settings and nodes still have no trial. |
| | **Refuse it** | Chosen. PostgreSQL does so for `ALTER SYSTEM`. A replacement that changes nothing is skipped, so a file of views can be sent again. |
| A read of a `CREATE TABLE AS` | Refuse it | The first plan. But it can commit as one, and it is what people type. |
| | Run its query again | Wrong for `random()` or a later epoch. |
| | **Read the rows that wait for the commit** | Chosen, for any new stream. They are in memory as Arrow anyway, as the table has no id yet. |

The last had [failed once](bugs/needed_definition_outlives_failure.md), on a staging job whose name then covered the staging table. Now a transaction that drops its own new table
forgets that table's rows, so the name does not cover it. What only a commit can know is still refused: hidden columns, expiry, and the last row of a key.

`CREATE TABLE AS` is now a write like any other. It can have a name, and no name can follow it. Letting a later name cover it was the other choice,
but a name at a text's end would then be [taken from the next write](bugs/table_as_takes_a_later_name.md).

Nothing stored has changed, so kills, backups and `recover` meet what they met before.

## Errors in a repeat

Any error of a statement under a name has the name looked up, where a list of classes did before. If the lookup fails, that is the error.
If the name is saved, the statement is skipped. Two cases cannot simply succeed:

- **A missing relation.** Success would say that it is there. Making it would be a second commit. So the repeat gets `55000`, which says that the name is saved.
- **A query that fails.** No rows would be a wrong answer, and so would the rows before the error. In a text it gets no result at all, which a client cannot take for an empty one. For that, its
  first MiB is held back. Asking about the name before each query would need no limit, but costs a round through a region's log, and misses a racing first try. A client that has been promised rows gets `55000`.

The first version changed the code under a savepoint too. The history check failed at once: its clients provoke an error there, expect its code, and go on. Now only the message changes there.

## Poolers

A node sees one connection. `SET write_id = 'a:1'` from one client and `INSERT` from another are the same bytes as one client's named write, which must be saved under that name.
The first client's `INSERT` on another connection is the same bytes as an unnamed write. So no server can tell, and the form is not promised there.

| option | verdict |
|---|---|
| Refuse a `SET write_id` that is a transaction by itself | It is the documented form, and right on a connection of one's own. |
| Report "in a transaction" while a name waits, so that the pooler keeps the connection | Drivers read that status too. They would skip their `BEGIN`, and lose atomicity. |
| Refuse every name that replaces an unused one | A program that sets a name, reads in a block and rolls back could never go on. |
| **Refuse it unless a block, a definition or an error came between** | Chosen. Once a name has been refused, the waiting one stays until it is used or reset, or the second client's retry would take its place. |

A name also ends with the block that set it. A program that relied on the opposite would then write without a name, and double its rows at a retry. So its next write is refused.
`SET LOCAL write_id` outside a block names nothing, and is the likely slip once the manual teaches `LOCAL`, so it is refused too.

## JDBC's batches

With autocommit on, the driver sends a Sync after about 255 statements. The later parts are the same messages as unnamed batches.

| option | verdict |
|---|---|
| Carry the name on to the later parts | Unnamed batches would be dropped as repeats. |
| Refuse unnamed writes after any named batch | It stops right programs of every driver. And the first part is saved under the name, so the mended program's retry loses the rest. |
| **Refuse the first part, at its 251st statement** | Chosen. Nothing is saved, and the manual already asked for a block. |

Other drivers keep a batch in one transaction, so the refusal must know this one. It asks a write for one row, has a default `application_name`,
and starts a connection with its own list of settings. Any of them will do.

With `preferQueryMode=simple` each statement of a batch is a transaction: a batch of 3, sent twice, left 5 rows. Refusing the first would not stop the others,
which are already on their way. So there the `SET write_id` is refused, unless it is in a block or shares a text with its write. That also stops programs
that name single statements in this mode. Nothing tells them from the others until it is too late.

## Flight's closed streams

[A recording](bugs/flight_closed_ingest_saved_in_part.md) shows the same frames for a failed source and a finished one. Demanding a count of rows from every client but ADBC
would refuse the standard clients of Rust, Go, Java and C++. So the count is optional, and checked if it is given. One case has a safe default: a stream
without any batch has no rows to double, so its name is left unsaved for the retry. An ingest that creates its table now does so in its commit, where it did so first.

The first try cannot be judged, but its retry can: one with more rows than the first shows that rows are missing. It used to succeed, and now gets `22026`.
For that the count must be kept with the name, although a producer's names are one range. The sizes are the region's own estimates. Nothing was timed.

| where the count is | verdict |
|---|---|
| With every name | No ranges are left. The fleet's 48,000 writes a second are 173 million names an hour, at about 160 bytes each. |
| With each producer's latest name | A retry that comes after the next write is missed. Random names are each a producer, so this map would need its own spill, expiry, backup and undo. |
| In a second name | It takes 800 bytes a write, and must be saved, revoked and backed up in step with the first. |
| In a new field beside the name's tables | Every write and name pays a byte, and three stored tuples need a migration. |
| **At the end of the name's list of tables, only if the ingest may have been cut short** | Chosen. Other writes store the same bytes as before. |

An ingest is known to be whole if it states `rows`, is in a transaction, or comes from ADBC. Any other named one costs what a random name does: 144 bytes and its text, until it spills.
Such names are kept whole. Among the ranges, each distinct count would cost 800 bytes, and every look-up would walk them all.

The list already goes wherever the name does. So the count survives a kill, a spill, a move and `recover`, and ends with the name at expiry, `DROP` or `TRUNCATE`. Fills do not meet it.
A backup has it in a column. Two places had to learn that a name which `recover` revoked can be saved again with another count. A backup leaves out later names whatever their counts,
or it would keep the revoked one and drop the write after a restore. And a region then knows both counts and goes by the higher, which may miss a loss but accuses no true repeat.

The first version gave `55000` with `this write_id was saved`. The manual tells programs to take just that for success, which would have hidden the loss again.
A repeat with fewer rows succeeds, as nothing is missing. So does one by SQL or in a transaction, whose rows need not be those of one ingest.
