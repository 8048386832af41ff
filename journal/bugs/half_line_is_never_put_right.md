# A half line is never put right beside a default or `json`

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** The next load is refused for a false reason, or says that the row is put right while half a key stays.

**Cause.** The half row was sought with `IS NULL` for defaulted cells, and with `=` for `json`. The whole row would also have been saved with NULL in place of its defaults.

**Fix.** Both rows are taken as they are sent, with their marks for defaults. Defaulted columns are left out of the search, and the file is refused if rows that differ in them match.

**Test.** `a_half_row_is_put_right_beside_defaults_and_documents`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
