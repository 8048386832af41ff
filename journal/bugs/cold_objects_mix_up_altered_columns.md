# Another engine mixed up the columns of cold objects

**Found by** a review of where `ALTER TABLE` meets the cold tier.

**How it showed.** The manual said to read the listed objects with DuckDB's `union_by_name`. After a rename or a widening that gave NULLs for
some objects' rows. After a swap of two names, or a drop and an add of one, it gave another column's values.

**Cause.** An object has the names of the time when it was written, and nothing said which those were.

**Fix.** A region's list remembers each object's names, and `system.cold_objects` gives each a `select_list` that makes today's columns of them.
It comes with the address, so it cannot be older than the object. Names in an object no longer differ only in case, which DuckDB ignores.

**Not chosen.** Parquet's field ids, or names that never change, mend renames alone. A widened column is two stored ones and a marker, and
a default is in no file. Rewriting the objects would take days, during which the answers are still wrong.

**Test.** `test_the_manuals_query_gives_duckdb_todays_columns`, which takes its query from the manual.
