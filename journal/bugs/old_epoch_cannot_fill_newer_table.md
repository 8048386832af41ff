# Rows of an old epoch could not go to a newer table

**Found by.** An independent test of old epochs, run by a model.

**How it showed.** Under `read_epoch`, `INSERT ... SELECT` got `42P01` for a table that was created since, and could not
name a newer column. `CREATE TABLE AS SELECT *` of a table that had gained a column got `42601`.

**Cause.** The statement had to bind both by today's catalog, when it was prepared, and by the old one, when it ran.

**Fix.** Where that fails, its query is bound by the old catalog and its table by today's. A statement that also reads
that table still knows only its old columns.

**Cost.** A second binding for such statements.

**Test.** `rows_of_an_old_epoch_go_to_tables_and_columns_that_it_lacks`.
