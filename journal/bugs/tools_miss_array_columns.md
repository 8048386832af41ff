# DuckDB and JDBC left out array columns

**Found by.** An independent test of clients and drivers, run by a model.

**How it showed.** Through DuckDB's `ATTACH`, `SELECT *` and a copy of a table silently lacked its arrays. So did JDBC's `getColumns`.

**Cause.** `pg_type` had no rows for array types, so a join from `pg_attribute` dropped those columns.

**Fix.** It lists each type's array, made from the same list, with `typelem` and `typinput`. `attndims` is 1 for them.

**Cost.** None known.

**Test.** `the_catalog_joins_every_column_with_its_type`. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
