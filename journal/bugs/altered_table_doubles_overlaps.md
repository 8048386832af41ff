# `load` misses overlaps after a column is widened or added

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** After `ALTER COLUMN TYPE` or `ADD COLUMN`, an overlapping file is taken whole, and the unchanged old file is refused.

**Cause.** Samples were hashed in today's types and columns.

**Fix.** [The same rule](../known-files.md#tables-that-change) as for a dropped column.

**Test.** `after_any_change_of_its_table_a_file_adds_only_its_new_rows` and `loaded_rows_are_refused_when_they_come_with_a_further_column`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** As for a dropped column.
