# A subquery in RETURNING changed which row of a key was saved

**Found by.** An independent test of writes, run by a model.

**How it showed.** `INSERT ... ORDER BY ts RETURNING (SELECT ...)` kept each key's oldest row.

**Cause.** The rows to write and to return are one plan. The subquery's join mixed them.

**Fix.** The rows are numbered before that join, and sorted after it.

**Not chosen.** Sorting by the source's own keys would miss a long series, which has none.

**Cost.** A window and a sort, for such an `INSERT` only.

**Test.** `the_last_row_of_a_key_is_saved_whatever_is_returned`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
