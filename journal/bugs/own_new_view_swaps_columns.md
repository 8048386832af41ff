# A text's new view gave one column's values under another's name

**Found by** an independent test of transactions, run by a model. No release has the bug.

**How it showed.** A pipeline at `REPEATABLE READ` created `w AS SELECT * FROM v` and read it, after another connection had replaced `v` with its columns in another order. `low` had the values of `high`. With one more column the binder panicked. The fix's test showed the same without a held epoch, if `v` is replaced after `w` is defined.

**Cause.** The view's columns came from one catalog. Its query was bound again by name in another, and the two were paired by position.

**Fix.** The query is bound only if each name still means the recorded source, with all the recorded columns. Otherwise the read gets `40001`, or `0A000` if the transaction itself made the change, since another try would fail too.

**Cost.** The read is refused even if it uses no column that has changed.

**Test.** `a_new_view_is_read_only_over_the_sources_that_it_was_defined_with`.

**Beside it.** At a held epoch, `CREATE TABLE w AS SELECT * FROM t` got `42601` once `t` had gained a column: the table had the held columns, and its `INSERT` was first bound by the newest. An `INSERT` into a new table now falls back to the held catalog. The test is `a_table_is_created_with_the_columns_of_the_held_epoch`.
