# Rows of NULLs are dropped beside a required default

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** With `loaded_at NOT NULL DEFAULT now()`, empty rows vanish even under `--empty-rows keep`.

**Cause.** Any required column was taken to rule such rows out.

**Fix.** One that the file leaves to its default does not.

**Test.** `a_required_column_with_a_default_rules_out_no_empty_row`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** Such a file now needs `--empty-rows`, as it does for other tables.
