# An error under a savepoint closed an older result

**Found by.** An independent test of clients, run by a model.

**How it showed.** JDBC's result ended with `34000` after 10 of 600 rows.

**Cause.** Any error dropped all portals.

**Fix.** Those from before the last savepoint stay. They give `25P02` until the rollback.

**Cost.** None.

**Test.** `going_back_to_a_savepoint_closes_only_the_portals_that_came_after_it`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
