# A join on a period with no ends dropped NULL points

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `(lo IS NULL OR t >= lo) AND (hi IS NULL OR t < hi)` is true if all three are NULL. Queries and views lacked that pair, and a `DELETE` of unmatched rows deleted matched ones.

**Cause.** The search gave a NULL point no candidates.

**Fix.** A query looks for a NULL where the periods without a start are, and tests the candidates. A view whose two ends may both be open uses the general join. One of format 4 is recalled, unless its point cannot be NULL.

**Not chosen.** Mending the view's operator in place would take back pairs that were never added. A second stored operator would keep the search, but was not built.

**Cost.** Such a view tests all pairs of one key. Such a query tests each pair that it finds. Neither was measured.

**Test.** `every_form_of_period_matches_postgres_with_nulls_everywhere` and `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
