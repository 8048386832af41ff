# A replacement that swapped the sides of a union or subquery changed nothing

**Found by** an independent test of writes, run by a model.

**How it showed.** With the same aliases on other tables, a join, a `UNION ALL` and a `NOT EXISTS` each kept their old query.

**Cause.** That of [its twin](replacement_with_swapped_tables_is_ignored.md), which another test found.

**Fix.** The same.

**Cost.** None.

**Test.** `a_view_equals_its_replacement_wherever_that_puts_tables_with_the_same_columns` (`tidemark/tests/keeping/lineage.rs`), which failed without the fix.
