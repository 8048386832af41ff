# A name that was resent late was saved twice

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** A producer sent `meter-7:1` again after `write_id_retention`, and got two rows.

**Cause.** Nothing outlasted a name.

**Fix.** From format 5, a region keeps each producer's latest run of consecutive numbers, with its tables. Such a name gets `55000` after it has expired. Calling it a repeat would silently drop the rows of a job that uses its names again each day.

**What is left.** Bounded memory cannot keep every name. This forgets names without a number or a table, earlier runs, and all but a region's latest 1,024 producers. Backups do not have the runs, and a producer that a split moves leaves its run behind.

**Cost.** Up to about 200 kB for each region, and one more update of a map for each numbered name. Such a job must use new names.

**Test.** `a_producers_latest_names_are_refused_once_they_have_expired`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
