# A truncated table with generated keys skipped its files

**Found by.** A check of the fixes to `load`, run by a model.

**How it showed.** After `TRUNCATE`, `load` said that the rows were there, and left the table empty.

**Cause.** Such a file is loaded as into a stream, but only a stream counts its truncations.

**Fix.** If a column of the key has a default, `TRUNCATE` deletes the table's records in its own write, as it does for a stream. A load in between is a conflict.

**Failed attempt.** It also checked at its commit that no first load had created the table of records. That check is a definition, beside which a table of 900,000 rows could no longer be emptied. It now [checks in another way](keyed_truncate_misses_first_load.md).

**Test.** `a_truncated_table_that_makes_up_its_keys_forgets_its_loads` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** Such a `TRUNCATE` gets `40001` if a load into its table, or another `TRUNCATE` of it, comes in between.
