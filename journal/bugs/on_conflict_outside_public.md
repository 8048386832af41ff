# ON CONFLICT could not name a table outside `public`

`INSERT INTO billing.due ... ON CONFLICT (id) DO UPDATE SET cents = due.cents + 1` got `42P01`. So did `RETURNING due.cents`, and `ON CONSTRAINT due_pkey` got `42704`.

**Cause.** The binder knew the table by its name in the catalog, which has the schema in it.

**Fix.** It takes the last part of the name as the statement writes it, as `UPDATE` does. That costs nothing.

**Test.** `crates/tidemark/tests/generated/scripts/merge.sql`, against PostgreSQL.
