# A default doubles a file

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** Rows that were loaded without a column come again with its default filled in, and are saved twice.

**Cause.** A defaulted cell was hashed as NULL.

**Fix.** A column that a load left to its default is no part of [that load's shape](../known-files.md#tables-that-change). The second file is refused, not skipped, since its values may not be the default's.

**Test.** `loaded_rows_are_refused_when_they_come_with_a_further_column`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
