# Truncated rows came back when a view failed

**Found by.** An independent test of the fixes to holds and `TRUNCATE`, run by a model.

**How it showed.** A stream's `TRUNCATE` ran as a `DELETE` while a hold hid an expired row. When a view failed later, the
row was in the table again, and a new view counted it.

**Cause.** The `DELETE` read what any query sees.

**Fix.** It reads the held rows too. Only the views that got such a row take its deletion, as in any correction.

**Not taken.** Moving the hold past the truncation. That changes the stream's definition in the very epoch in which the
deletion is checked against it, and misses a view that is still being filled with those rows.

**Cost.** Held rows count towards the deletion's limits, and it gets `40001` if their hold ends before the commit.

**Test.** The last case of `view_holds.slt`.
