# `pg_catalog` shows the current tables, and not those of the held epoch

**Found by.** An independent test of the core under load, run by a model.

**How it shows.** In `REPEATABLE READ`, and under `read_epoch`, `pg_class` lists tables that the epoch lacks, and leaves out dropped ones that it has.
A program that lists the tables and copies each can so miss one without an error. The last release has it too.

**Cause.** The catalog's tables become constants before a query is planned. So its plan needs no epoch, and `start` in the gateway's `plan.rs`
binds it again to the current catalog.

**Tried, and undone.** Commit 25be19db made such a query a read like any other wherever an epoch is held or is to be. It gave the right lists, and passed
the SQL and driver suites. But `tidemark load` rests on the bug. `save` in `files/ledger.rs` asks `pg_class`, after its `COPY` and inside `REPEATABLE READ`,
whether the table's name still means the same table. By the held epoch's catalog it would miss a table that was truncated or created again just before the `COPY`,
and could save rows there that are counted for the old one. That was found by reading, and not reproduced.

**Fix.** `load` asks on a second connection, and that commit is applied again. See [the rule](../one-epoch.md).

**Test.** `held_catalog.slt`.
