# Path at login keeps its case

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** With `options=-c search_path=Billing,public`, rows went to `public`.

**Cause.** Only the SQL parser folded names, and a login's options do not pass through it.

**Fix.** A login folds what is not quoted. Folding in the setting itself would have changed roles' stored paths, which have no quotes.

**Cost.** A login that names a schema with capitals must quote it.

**Test.** `a_path_at_login_is_folded_unless_it_is_quoted` in `gateway/tests/clients/names.rs`. It failed before the fix.
