# Each widening of a column doubled the time to plan a read

**Found by.** An independent test of writes, run by a model.

**How it showed.** After 18 widenings, reading one row took 15 s and 433 MiB.

**Cause.** Each nested a cast and a `CASE` in the last. Which step of planning doubles on that was not traced.

**Fix.** Beyond 8 positions, the value is one flat `CASE`.

**Not chosen.** Flattening always. Views of format 4 have the nested form, and their replacements would no longer match their history.

**Cost.** Two forms of one expression.

**Test.** `long_chains_of_laterals_and_widenings_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
