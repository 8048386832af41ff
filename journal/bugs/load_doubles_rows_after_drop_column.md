# `load` doubles rows after `DROP COLUMN`

**Found by.** An independent test of upgrades and changed tables, run by a model.

**How it shows.** After an unused column is dropped, a grown, respelled or overlapping file is saved whole.

**Cause.** Rows were hashed by position in today's columns.

**Fix.** Each load records its columns, and a file is [compared with it under those](../known-files.md#tables-that-change). That page also has the cases that are left.

**Test.** `after_any_change_of_its_table_a_file_adds_only_its_new_rows`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** One more pass over a file for each earlier set of columns.
