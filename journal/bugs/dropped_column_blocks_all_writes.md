# A dropped `uuid` stopped all writes to its table

**Found by.** An independent test of backups and stored data, run by a model.

**How it showed.** After `DROP COLUMN` or `DROP NOT NULL` of a `uuid`, `time` or array that was created `NOT NULL`, every write failed with `22P02`.

**Cause.** The hidden position still needs a value. That was `'0'` for all types but three, and the newer types fell into this default.

**Fix.** `ColumnType::filler` names every type, so a new one does not compile without its own. Fillers that worked are unchanged. They are not stored in the catalog, so a table that was stuck takes rows through any upgraded node.

**Cost.** None known.

**Test.** `a_table_takes_rows_after_a_required_column_is_dropped_or_made_optional`, over every type and its array. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
