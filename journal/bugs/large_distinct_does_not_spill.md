# `DISTINCT` over long texts runs out of memory

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** At `--memory 256MiB`, `count(DISTINCT s)` and `DISTINCT ON (s)` over 100,000 texts of 1,000 bytes get `53200`. `GROUP BY s` succeeds, and so did `count(DISTINCT s)` over 600,000 texts of 100 bytes.

**Cause.** Not traced.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/large_distinct_does_not_spill.py) is an expected failure.
