# An overtaken text forgot a skipped ADD COLUMN

**Found by** an independent test of definitions in texts, run by a model. No release has the bug.

**How it showed.** A text created a table with a column, and added that column, both `IF NOT EXISTS`. Another connection first created the table without it. The text succeeded, and the column was missing.

**Cause.** A skipped definition left no step in the draft, so it was not tried on the other connection's table.

**Fix.** One that is skipped because of the draft's own new table is kept, as a step without a change.

**Cost.** It counts as a definition: after `BEGIN`, it makes a later list of tables get `0A000`.

**Test.** `a_column_that_the_texts_own_table_had_is_added_to_its_rival`.
