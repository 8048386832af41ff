# A dozen LATERAL joins killed a node

**Found by.** An independent stress test, run by a model.

**How it showed.** Planning 12 of them over tables of one row passed 2 GiB, long after the timeout.

**Cause.** Each copied its left side, with all earlier ones in it. That side counted as one operator.

**Fix.** The copy leaves out earlier left joins. A `LATERAL` of totals is a left join, and one that only computes on its row is no join. A copy counts with all its operators, so chains that still double are refused at 8,000.

**Cost.** A query whose copies have more operators than that now gets `54001`.

**Test.** `long_chains_of_laterals_and_widenings_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
