# A correlated total overflowed for a key that no row asks for

**Found by.** The model that mended [the same for wide decimals](long_total_fails_for_dropped_key.md).

**How it showed.** `(SELECT sum(y) FROM g WHERE g.k = d.k)` gave `22003`, as a query and as a view, if a key that `d` lacks had two doubles of 1e308.

**Cause.** A subquery that only equates keys is computed for all of them.

**Fix.** Totals of floats and of numerics without a scale are joined to the asked keys first, like those of wide decimals.

**Not chosen.** The same in a view of a stream whose aggregate cannot be split, as beside `stddev`. It would keep every row of the stream, so it still fails.

**Failed attempt.** At first each such subquery copied all earlier ones, so 20 in one `WHERE` were refused. An independent test of the fix, run by a model, found that. Outer rows of over 64 operators are now not copied for this, and there the total still overflows.

**Cost.** Such a subquery reads its outer rows twice, and has one more join. That was not measured.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
