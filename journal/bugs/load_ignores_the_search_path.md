# `load` ignores the search path

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** With `search_path=staging` in the URL, `export rates` reads `staging.rates`, and `load rates` overwrites `public.rates`.

**Cause.** `load` took a bare name for `public`'s.

**Fix.** The server resolves the name. A keyed load also checks that its name still means that table before each commit, not after it.

**Test.** `a_name_means_the_table_that_it_means_in_sql`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
