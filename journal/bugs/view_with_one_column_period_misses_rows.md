# A view missed pairs if one column was both ends of a period

**Found by.** An independent test of SQL, run by a model.

**How it showed.** After an update of `d`, a view joined on `(d IS NULL OR t >= d) AND (d IS NULL OR t <= d)` lacked some pairs and kept others, for good.

**Cause.** Changes that differ only in their end are taken to share their start.

**Fix.** `ByPeriod::serves` states what the operator needs, and other joins use the general one. Views of format 4 with such a join are recalled.

**Cost.** Such a view tests all pairs of one key.

**Test.** `every_form_of_period_matches_postgres_with_nulls_everywhere` and `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
