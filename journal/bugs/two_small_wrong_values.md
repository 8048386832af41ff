# A reversed range gave false, and an array's cast rounded wrongly

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `daterange(lo, hi) @> d` gave false for `22000` if `d` was before `lo`. `(ARRAY[1.5::float8, 2.5])::int[]` gave `{2,2}`.

**Cause.** Only the upper bound carried the error, and a false test wins over an error in `AND`. The cast did not look through parentheses.

**Fix.** Both bounds carry it, and the cast looks through them.

**Cost.** A view of format 4 is recalled for such a cast of floats, unless all are constants. One with a reversed range gives false until it is backfilled again.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
