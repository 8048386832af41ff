# Describing one table passed the memory cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** With 1,000 tables of 40 columns, eight clients that read `pg_attribute` for one table took a node
past twice its cap.

**Cause.** Every column of every table was written out as SQL, parsed and bound, for each mention.

**Fix.** The engine lists the columns as one batch, from the catalog that the statement is bound to.

**Cost.** None measured. `pg_class` is still written out, with one row for each table.

**Test.** `clients_describe_one_of_many_tables_within_the_cap`.
