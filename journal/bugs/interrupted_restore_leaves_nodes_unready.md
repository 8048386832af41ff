# A restore that was cut off while it added partitions left no node ready

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The nodes were killed within some milliseconds of a restore's start. A second restore, with `--forget-expired`, succeeded, but every node failed `/readyz` for good.

**Cause.** The first had placed further groups, and not founded them. The second needed no further partitions, and so founded none.

**Fix.** Every restore begins by founding all placed groups of further partitions that have no leader.

**Failed.** Looking for them in the node's own topology missed a placement that it had not heard of yet. The meta leader is asked instead.

**What is left.** Until a restore is run again, the nodes stay unready. Founding the groups in the background was not tried: it would race with a restore that has one founder go on alone.
[A script](../../scripts/bugs/open/interrupted_restore_leaves_nodes_unready.py) shows that as an expected failure.

**Cost.** None.

**Test.** `a_restore_founds_the_groups_that_an_interrupted_one_has_placed`, in `node`.
