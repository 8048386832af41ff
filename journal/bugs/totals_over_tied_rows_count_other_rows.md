# A view showed some tied rows and added up others

**Found by.** An independent test of views, run by a model.

**How it showed.** `sum(kwh) OVER ()` above `ORDER BY alarms LIMIT 2` showed 900 and 90 with a total of 99. `ROLLUP`, and a sum beside `array_agg`, did the same.

**Cause.** Each of those copies its input. An operator orders tied rows by the columns that it keeps, and each copy kept only what was read of it.

**Fix.** One rule where a tree becomes a graph, whichever rewrite made the copies: each keeps the columns of all, so they are one vertex. Grouping sets now copy one tree. A view of format 4 is recalled if its copies read different columns.

**Not chosen.** Ordering by all columns at each place that copies. A view would then keep, and depend on, columns that it never names, and the next such place would forget it again.

**Cost.** A view that may pick among ties is planned two or three times.

**Test.** `all_parts_of_a_view_see_the_same_tied_rows` and `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
