# The gateway: PostgreSQL's protocol in front of one write

## The problem

Halvard's dense profile sends 2,400 writes a second, each `SET write_id`, a binary COPY of 1,250
rows and `SHOW last_write`, and the whole system has 900 ns of CPU for a row. Drivers meanwhile
expect PostgreSQL's transactions, although a transaction here is one entry in one region's log.
[Drivers](drivers.md) has what their defaults then asked for.

## How much of pgwire to use

The plan was pgwire's handler traits. Reading version 0.41.2 changed that; they were never tried.

- Its COPY is a connection state that the query handler enters by returning, so the statements after
  a COPY in one query string have nowhere to run.
- Its decoders take a short body with `get_u16` and `split_to`, which panic, and read strings with
  `from_utf8_lossy`, which would store U+FFFD in place of a bad byte without a word.
- It buffers a whole message, up to 1 GiB, before a handler sees it.

So the gateway reads frames itself (`postgres/wire.rs`) and runs each connection as straight-line
code. It keeps pgwire for SCRAM's hashing, the type OIDs and the server's messages. COPY data is handed on as
it arrives, so its messages need no size limit.

## What a row costs

A timing loop around the private decoder and encoder, which is not kept, measured a statement of
1,250 rows shaped like `readings`, its parsing included. These are the best of 100 rounds on an AMD
EPYC whose 32 cores had a load of 48, with this crate at optimization level 3 and Arrow at 2.

| format | in, ns a row | out, ns a row |
|---|---|---|
| binary | 35 | 61 |
| CSV | 375 | 475 |
| text | 364 | 514 |

Values go straight into one vector a column. Nulls are a list of row numbers, so a present value is
one store. A row that is cut by the end of the data so far is undone by truncating the columns, which
spares a pass to find where rows end. A second pass that gathers fixed-width columns one at a time
might be faster; at 4% of the budget it was not built.

Parsing the three statements takes 1.8 µs with our own small lexer and 6.0 µs with the full parser.
That is not why the lexer exists: `FLUSH`, `DRAIN NODE` and `SUBSCRIBE` are ours alone, and a view
needs the exact text of its query.

The cost of a write is not in its rows. With psycopg, one connection, one node, a development build
and a loaded machine, the CPU time of the client threads was:

| statement | µs |
|---|---|
| `SET write_id`, or `SHOW last_write` | 18 to 21 |
| COPY of one row inside a transaction, so not saved | 79 |
| COPY of one row, saved | 499 |
| all three with 1 row, and with 1,250 | 537 and 714 |

The profile of the saved one-row write is flat, and nearly half of it is in the kernel. The guess,
not confirmed, is cold caches and thread wake-ups after each wait for the disk. It needs measuring
again on a quiet machine with many connections. One remedy is built: replies are sent only when the
connection is about to wait, so a pipelined `SET` or `SHOW` costs no system call of its own.

## When a commit is reported

In the extended protocol an implicit transaction commits at Sync, after `CommandComplete`. Our
commits fail in ordinary use, by conflict or a lost leader, and a driver may take `CommandComplete`
for success. An UPDATE that is run again may also count other rows. So after a write's Execute the
gateway waits to see the next message's tag, and if it is Sync commits first. Waiting is safe because
a client must send Flush or Sync before it may expect a reply.

A cancel or timeout while the node has the write cannot say `57014`, which promises that nothing was
saved. One flag, set around that call, turns any error into `40003`.

## Wrong guesses

- **"A node's catalog is stale for only a moment."** Writes bind against it, to keep the meta group
  off their path. Dropping and recreating a table on one node and inserting on another failed with
  `40001` in 35 of 40 tries. Confirming the catalog for each write would stop ingest whenever the meta
  group is down, so DROP now asks the live nodes to look, for at most half a second. Safety still
  rests on the regions, which refuse writes to a dropped table. The same test then showed that
  a prepared INSERT, bound again, reported the missing name without confirming it.
- **"A limit of 16 MiB on SQL bounds its memory."** A 12 MiB INSERT of a million rows took a node
  from 0.5 to 3.2 GB, under a cap of 2 GiB: about 450 bytes a token. Long SQL now reserves 512 a token
  before it is parsed. A COPY of 312 MiB and ten million rows peaked at 566 MB on its node.

## Checks against others

12,000 generated values went through COPY into PostgreSQL 15 and into Tidemark, and came back in text
and binary. Numerics, dates and timestamps without a zone never differed. One double and 16 reals of
1,500 each printed other digits for the same value. Zones differed after 2099, where `chrono-tz`
stops applying summer time (later years now borrow one with the same weekdays), and before 1900, where its Oslo has other offsets than PostgreSQL's. Of
35 differing intervals, the seven that were read were texts that PostgreSQL refuses and we accept.

Of 73 variants of a CSV file, one loaded other rows without an error: a line of bare commas is a row
of NULLs, as it is in PostgreSQL. Blank lines are now skipped. A header in another order would load
silently whenever the types allow, so it now gives a warning with the column list to use.

With 24 connections on three nodes each adding 1 to the same row five times, all 120 updates counted.
In two runs the slowest statement took 5.4 s of 5.8 and 1.4 s of 1.5: an epoch admits one writer of a
key, and retries were not fair. They now [queue for a turn](corrections.md#conflicts).

## Flight SQL

Flight has no connection, but `SET`, BEGIN and reading one's own writes need one. A session for each
socket gives that with no driver option. The danger is gRPC's silent reconnect, after which the rest
of a transaction would commit statement by statement. A handshake's token is therefore bound to its
socket, and a block may span calls only under a token.
