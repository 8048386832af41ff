# Overlapping files that are loaded at once are both saved

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** Two files of 200,000 rows share 5,000. In turn, the second is refused. At once, both are saved.

**Cause.** Large samples were compared only with the loads that were recorded before the check, and saved only after a load's start.

**Fix.** The large sample commits with the record. A start that finds a load which it has not compared compares it and tries again, without reading the file again.

**Test.** `of_two_files_that_meet_and_are_loaded_at_once_one_is_refused`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** Parallel loads read one another's samples, of up to 1.2 MB each.
