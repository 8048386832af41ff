# A function that gives rows lost a subquery's order

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `SELECT unnest(tags) FROM (... ORDER BY id DESC) s LIMIT 3` gave the elements of arbitrary rows, in queries and views.

**Cause.** The binder handed a subquery's keys on past filters and windows, but not past such functions.

**Fix.** The rows are sorted by those keys, by a number among the rows that tie on them, and by their place in the list. A view of format 4 is recalled if that changes an order by which it picks, numbers or gathers unnested rows.

**Failed attempt.** The first fix had no such number, and interleaved the elements of tied rows. An independent test of it, run by a model, found that.

**Cost.** A view that shows this order keeps all of the subquery's rows, to number them. The sort is above the function, so a `LIMIT` no longer spares it any row, and it [still fails on a bad row beyond that](../../scripts/bugs/open/unnest_fails_beyond_its_limit.py). Before, whether it did depended on the batches.

**Test.** `orders_draws_and_signs_match_postgres` and `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
