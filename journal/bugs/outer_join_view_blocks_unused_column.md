# A view with an outer join blocked a column that it never used

**Found by** an independent test of clients' records, run by a model.

**How it showed.** `DROP COLUMN` and `ALTER COLUMN ... TYPE` got `2BP01` for a column that had been added with a default, or widened.

**Cause.** On the nullable side of a join, such a column is computed below the join. `used_columns` counted every expression of that step, needed or not.

**Fix.** It counts only those that something above needs, as the planner does when it builds the graph.

**Cost.** None.

**Test.** `only_the_columns_that_a_view_uses_are_kept_from_changing` (`tidemark/tests/keeping/lineage.rs`) tries all four joins. It failed without the fix.
