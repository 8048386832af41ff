# Drivers: taking what they send by default

## The problem

Real drivers failed before they had sent a row. psycopg and SQLAlchemy put every statement in a
transaction block, `CREATE TABLE` and `GRANT` included. ORMs nest savepoints, and tools ask
`pg_catalog`. Each test in `scripts/clients` that needs nothing of ours also runs on PostgreSQL, so
that it cannot expect the wrong thing.

## Definitions in a block

| option | outcome |
|---|---|
| Refuse them. | The first version. pandas' `to_sql` cannot work at all. |
| Run them at once. | Not built. ROLLBACK would lie, or destroy what others wrote to the new table meanwhile. |
| Commit catalog and rows with one record. | Not built. The catalog is in the meta group and the rows are in one region, so every such write would need a second commit protocol. |
| Keep a draft in the gateway, and carry it out at COMMIT. | Chosen. A rollback has nothing to undo. The commit is several steps. |

We first wrote that "only a fault or a race can stop it halfway". That was wrong four times:

- Rights were checked as each step ran. A revoked `INSERT` failed the write after the `DROP` before
  it, and a revoked `TRUNCATE` was not checked again at all. The draft now carries roles and grants,
  and is repeated over the newest catalog before anything is done. That also let `GRANT` into blocks.
- Definitions went before the write. `INSERT INTO archive SELECT * FROM t; UPDATE jobs ...;
  TRUNCATE t` met an ordinary conflict and left both tables empty. Removals now follow the write. One
  that cannot is refused if the rows came from it, or if the write can conflict.
- The draft only bound a view, so the view planner could refuse it after a `TRUNCATE`.
- Outside a block, statements that were sent together defined at once, so a typing error after a
  `DROP` lost the table. From a removal on they are now a draft too. The price is that they cannot
  read what they have just defined.

The history check found two more. `ROLLBACK TO` kept the keys that an `UPDATE` had listed, which
refused an ORM's retry. And a named `TRUNCATE` saved its name without using it up, so the next write
was dropped as a repeat. The name is now used up where it is saved, whatever statement led there.

A review found that `INSERT INTO done SELECT * FROM inbox; DELETE FROM inbox` lost another
connection's last second of rows, every time: the query read the current epoch, and the `DELETE`
every saved write. Any write that reads a stream or a view now flushes first, which costs an epoch.

## The worst gap

`scripts/time-clients` put each driver beside PostgreSQL 15. Bulk loads and long reads were level or
ahead. A batch was not: psycopg, SQLAlchemy and JDBC send one `INSERT` for each row, and each went to
a query thread and back. Up to 100 constant rows are now computed by the connection's own task.

| ms for 20,000 rows, release builds, a shared machine | before | after | PostgreSQL |
|---|---|---|---|
| psycopg `executemany` | 3,216 | 293 | 368 to 372 |
| pandas `to_sql` | 3,933 | 519 | 466 to 541 |
| JDBC `executeBatch` | 3,137 | 307 | 197 to 222 |

Thread switches cost more on a busy machine. An earlier run of the old code took 1,031 to 2,116 ms,
so the gain is between three and eleven times. The node's CPU for a row fell from 65 to 8 µs.

What is left, and why:

| gap | finding |
|---|---|
| One row by key takes about ten times PostgreSQL's time. | It asks the meta group for the current epoch, which is what makes a read never stale. Its profile is flat, and 55% of it is in the kernel, mostly waking threads. |
| ADBC takes 7 ms for one row. | The client's process used 6 to 7 ms of CPU for each query, and the node 0.6 to 2. |
| A batch whose decimals differ in scale costs 90 µs a row. | The statement is bound again whenever a scale changes. Widening the value would change its text, and a cache of plans needs an entry for each combination of scales. |
| With 10,500 columns in 500 tables, `\d t` takes 0.9 s and reflection 3 s. | Each query gets the catalog as a `VALUES` list. |

## Following the manual as a newcomer

Some 90 statements of the kind that PostgreSQL's users type were tried. Those with an exact meaning
here were added: cursors, `TABLE t`, `SELECT generate_series(...)`, `= ANY('{...}')`, and the
`ON CONFLICT` that replaces a whole row. `VACUUM` and `ANALYZE` change no answer, and are skipped.
Mapping `uuid` or `char(n)` to text would compare values differently, so those are refused with what
to write in their place.

`load` was given 127 variants of a CSV and a JSON Lines file, as spreadsheets and people save them.
None was misread, and each refusal named its line. Its bugs were elsewhere: after `ADD COLUMN` it
did not know a file again and loaded it twice, and a role with only `INSERT` was refused without
being told about `tidemark_loads`.
