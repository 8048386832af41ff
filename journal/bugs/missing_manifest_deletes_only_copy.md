# A start without a manifest deleted every segment

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A single node started once while a region's manifest was missing. With the file back, all 800,000 rows were gone.

**Cause.** A folder without a manifest opened as an empty region, which cleared away the files that nothing named. Only then was it compared
with the log. View state did the same.

**Fix.** A replica whose log has dropped entries must have a checkpoint, so without one its folder is not opened. It costs nothing.

**Test.** `the_only_copy_outlives_a_start_without_its_manifest` in `node`, for a region and a partition.
