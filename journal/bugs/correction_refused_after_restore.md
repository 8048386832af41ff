# A maximum could not be deleted after a restore

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `DELETE` of a view's maximum got `55000` for good, though it worked in the source.

**Cause.** A backup had no expired rows, nor the remains that sum them up.

**Fix.** Each region sums up its expired rows with its remains. The result is backed up as view state of the cohorts that need it, so it is replicated, dropped and backed up again with them. A rescan in a restored cluster reads it too.

**Dropped.** Giving the remains to the new cluster's regions needs a new kind of entry, and a rescan by shard key asks only some regions.

**Cost.** A backup reads the expired rows that are still stored. Backups of earlier releases keep their gap.

**Test.** `restored_views_know_what_time_has_passed_and_which_rows_are_gone` (keeping), which had demanded the refusal. It now demands the expired minimum, after one restore and after two.
