# Some views over joins could not be erased

**Found by.** An independent test, run by a model.

**How it showed.** `DELETE` got `0A000`, and a gain of columns `55000`, with a `LEFT JOIN`, with only `max` by the join key, or with `sum(kwh * price)`.

**Cause.** The way from a view down to its groups led through rollups, but not through plain joins.

**Fix.** It follows the one side of an inner or left join that has expiring rows. That mends the first two.

**Still open.** [The third](../../scripts/bugs/open/joined_view_cannot_be_erased.py) keeps its history as a join's rows, which no heir can take over. Not tried.

**Cost.** It takes effect when the upgrade finishes.

**Test.** The end of `inheritance.slt`. It was written with the fix, and only the script was seen to fail without it.
