# The query of cold objects failed after a newer type was added

**Found by.** An independent test of backups and stored data, run by a model.

**How it showed.** After `ADD COLUMN` of a `jsonb`, or of a `uuid` or an array with a default, DuckDB could not run the manual's query.

**Cause.** `select_list` used PostgreSQL's names and literals for any type that it did not list.

**Fix.** It names every type, as it is stored: documents as text, uuids as bytes, and arrays as lists of those.

**Cost.** None known.

**Test.** `test_the_manuals_query_gives_duckdb_todays_columns`. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
