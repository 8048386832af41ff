# Insert goes to hidden table

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** A writer had `search_path = app, public`. Its node was frozen for a moment, in which `app.t` was created. Its next inserts were confirmed, and went to `public.t`.

**Cause.** A write remembered only its table's id, and that table had not changed. The new one was merely announced, for 500 ms.

**Fix.** A write keeps the names that come before its table's in the path, and gets `40001` if one is taken. A lone `INSERT` is then run again. Whoever gives a name has the regions refuse older catalogs for its namesakes. See [the rule for names](../names-at-commit.md).

**Cost.** A definition whose name a table has in another schema logs one entry in each region, and gets `40003` if one is away. After that code, a node that missed it can still write the old table until it hears of an epoch.

**Test.** `no_row_goes_to_a_table_that_has_been_hidden` in `tidemark/tests/crashes/missed_definitions.rs`. It fails on 0.3.0.
