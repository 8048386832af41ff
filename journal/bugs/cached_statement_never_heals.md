# A driver's cached statement failed for good

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** After `ADD COLUMN`, a `SELECT *` that JDBC or asyncpg had cached got `0A000` on every try.

**Cause.** Both drivers prepare a statement again only if the error names PostgreSQL's routine `RevalidateCachedQuery`.

**Fix.** Both errors about a cached plan carry that routine.

**Test.** `a_prepared_statement_follows_its_table_or_says_that_it_cannot` in `gateway/tests/clients/drivers.rs`.
