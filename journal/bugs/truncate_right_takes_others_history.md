# The right to truncate one table took a view's history from another

**Found by.** An independent test of rights, run by a model.

**How it showed.** A role with only `TRUNCATE` on a small table sent `TRUNCATE ... WITH (forget_expired)`. An administrator's view over that and a stream went from 1,000,002 to 2.

**Cause.** Only the right on the named table was checked.

**Fix.** With `forget_expired`, the role must own each view that would be filled again and can have history from other tables. Rows that have yet to expire count, since they may expire before the commit. The check comes before anything is logged.

**Cost.** Such a statement gets `42501` even if nothing has expired yet, and even from the table's owner. A plain `TRUNCATE` or `DELETE` works as before. A view that is created between the check and the commit is not covered.

**Test.** `only_a_views_owner_may_truncate_away_its_history_from_other_tables`.
It fails against the program of 0.3.0.
