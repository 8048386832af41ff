# A failed `--again` doubles the next load

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** `load --again a.csv bad.csv` saves nothing, and a plain `load a.csv` then adds its rows again.

**Cause.** [The fix for an interrupted `--again`](interrupted_again_skips_later_files.md) reset each record before it checked the next file.

**Fix.** All files are checked first.

**Test.** `an_again_that_is_refused_leaves_the_earlier_loads_known`. It was run only with the fix, and the finder's script both ways.

**Cost.** With `--again`, each file but the first is checked twice.
