# An UPDATE could not look its new key up

**Found by.** An independent test of writes, run by a model.

**How it showed.** `SET id = (SELECT new FROM moves WHERE old = meters.id)` got `42803`.

**Cause.** A correlated subquery counted as a constant, by which the table was then searched.

**Fix.** `reads_a_row` also sees a subquery's outer columns.

**Cost.** None.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
