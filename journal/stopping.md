# Stopping work, and what a connection may hold

In 0.1.0 a cancelled join could run on for minutes, a few slow patterns kept a node from answering any read, an idle
transaction had other writers refused, and nobody could see or stop another's statement. [Connections](../docs/security.md#stopping-a-statement-or-connection)
has today's behaviour. Of the options below we built only those that we chose.

## Why a cancel did not arrive

A query's remote tasks were stopped by dropping their leases, which its own task held. That task shares its threads with the
query's local tasks. A join that finds few matches never yields, so when such joins had every thread, the task that would have
stopped them could not be dropped. The word to stop a remote task likewise waited for a thread of the cheap queries.
We found this by reading the code, and did not trace a runaway join of 0.1.0 to confirm it.

Now the client's own task raises the signal and tells every node, and a node raises a task's signal in its message handler.
Nothing on the way needs a query thread.

## How an expression hears of it

| option | verdict |
|---|---|
| Give each function a token | Functions are shared between plans and with views, and sent between nodes by name. |
| Evaluate a batch in slices | Does nothing for one slow row, and costs every fast expression. |
| A signal that belongs to the thread | Chosen. It is set around each poll, and DataFusion's hook for tracing hands it to the tasks that it spawns. |

## One query must not take the threads or the turns

A check for the signal also reads the thread's CPU clock, less often the faster the checks come. After 20 ms without a yield
the task hands its worker to a new thread. We use CPU time because a thread of niceness 15 on a busy machine passes any wall
limit while doing nothing. Threads that are aside sleep in proportion to their number: without that, fifty slow patterns at
niceness 4 would outweigh the epochs. A fixed, larger pool only moves the number of queries that blocks it.

Turns were held to a query's end, and a small node has two. Taking a turn away from a running scan would keep its memory and
gain nothing. Admitting one more scan every 2 s without bound would let 400 busy analysts all run at once. Overtime is bounded,
at as many again or four, and needs free memory. So enough endless scans still fill it, which is what a role's
`statement_timeout` is for. Its effect on the benchmark's busy analysts has not been measured.

## `pg_terminate_backend` is not a function of the plan

DataFusion may evaluate both sides of an `AND`, projects before it sorts and limits, and we retry plans. As an ordinary function,
`... ORDER BY backend_start LIMIT 1` could end every connection. So the plan gives pids, and each is signalled as its row
leaves. The price is that `count(pg_terminate_backend(pid))` is refused.

## Idle transactions

| option | verdict |
|---|---|
| A default idle timeout | Blocks writers until it fires, ends honest transactions, and a `SELECT 1` now and then defeats it. |
| Abort the idle holder when another needs memory | Loses a client's work for no fault of its own. |
| Always spill when a statement ends | Most drivers send `BEGIN; COPY; COMMIT`, so every bulk write would pay. |
| The writer that is short spills the idle ones | Chosen. It costs nothing while memory is free, and also covers a client that stalls inside `COPY`. |

## Unfetched rows

We first counted every batch on its way to a client. At `--memory 384MiB` a sorted result of wide rows then failed with `53200` in
one run of two, as its read-ahead took memory that its merge needed. So a connection's only result is not counted, as in 0.1.0, and
further ones are. Counting it needs a read-ahead that is bounded by bytes.

## Failed logins

A delay after each wrong password is no limit, since a client can open more sockets, and can take a short silence for a no. So
verdicts, right ones included, wait on a debt that all sockets of an address share, and past 5 s none is given. Of 60,000 guesses
at one name in a minute, 75 are judged. We keep no debt for a name alone, as anyone could then lock out any role.

## `INSERT` alone

Asking for `UPDATE` on every write to a keyed table, as PostgreSQL does for `ON CONFLICT DO UPDATE`, would break each role that
only adds keys. Granting it in a migration would keep the leak. Instead such a role's rows are guarded as if read at epoch 0,
so their epoch rejects the write if a key exists, with no read at the gateway.

## Figures

Single runs of debug builds with three nodes, on a shared 32-core machine at a load of 70 to 90.

| | 0.1.0 | now |
|---|---|---|
| 600 prepared statements of 500 kB at `--memory 512MiB`: the node's peak | 658 MiB | 100 MiB; the 15th gets `53200` |
| Two joins without a key, 55 s in: CPU of their nodes in the 0.25 s after `pg_cancel_backend` | | from 1.4 to 2.1 cores each, to 0.1 at most |
| A scan of 250,000 rows beside those two, with psql's start | | 0.1 s |
| A subscription whose node's peers are frozen | no error | `40001` after 8.0 s |
| Wrong passwords that one HTTP socket tries in its first 5 s | | 16 |
