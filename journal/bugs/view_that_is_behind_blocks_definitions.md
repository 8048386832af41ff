# A view that was behind blocked unrelated statements

**Found by.** An independent test of limits and rights, run by a model.

**How it showed.** While one self-join was catching up, a trivial `CREATE` of another table's view did not return, nor
did `DELETE` and `TRUNCATE` of a third.

**Cause.** A new view took the newest cohort's views along whenever their sources had few rows. Rows say little of
what a join costs.

**Fix.** It goes alone if one of those has a backlog, or has taken over 2 s of CPU time in all.

**Not taken.** The backlog alone: it misses a costly view that has caught up.

**Cost.** Such views share work only after the merge in the background.

**Test.** `a_new_view_takes_no_costly_one_along`.
