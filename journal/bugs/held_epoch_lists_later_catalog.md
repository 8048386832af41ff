# `pg_catalog` shows the current tables, and not those of the held epoch

**Found by.** An independent test of the core under load, run by a model.

**How it showed.** In `REPEATABLE READ`, and under `read_epoch`, `pg_class` listed tables that the epoch lacks, and left out dropped ones that it has.
A program that lists the tables and copies each could so miss one without an error. The last release has it too.

**Cause.** The catalog's tables become constants before a query is planned. So its plan needed no epoch, and `start` in the gateway's `plan.rs`
bound it again to the current catalog.

**Fix.** Where an epoch is held or is to be, a query of a table of `pg_catalog` is a read like any other. If it comes first, it chooses the epoch.
Two kinds of query still run by the current catalog. One only calls functions such as `current_setting` or `to_regclass`, which look past the snapshot in PostgreSQL too.
The other follows a definition of its own transaction that [could not wait](../../docs/clients.md#definitions), and which the epoch may lack.

**Cost.** Such a first query counts as a read, so `SERIALIZABLE` refuses a later `DROP`, and `read_epoch` can no longer be set in that transaction.

**Test.** `held_catalog.slt`.
