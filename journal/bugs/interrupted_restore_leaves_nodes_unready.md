# A restore that was cut off while it added partitions left no node ready

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The nodes were killed within some milliseconds of a restore's start. A second restore, with `--forget-expired`, succeeded, but every node failed `/readyz` for good.

**Cause.** The first had placed further groups, and not founded them. The second needed no further partitions, and so founded none.

**Fix.** Every restore begins by founding all placed groups of further partitions that have no leader.

**Failed.** Looking for them in the node's own topology missed a placement that it had not heard of yet. The meta leader is asked instead.

**Second fix.** That left the nodes unready until a restore was run again. Each node now looks every two seconds for such groups that it should have, and makes its own
replicas, just as a late request of the restore would. No group goes on alone for that. It waits until all of a group's nodes answer, for one that stays away is replaced, and
founders must agree on who they are.

**Cost.** None.

**Tests.** `a_restore_founds_the_groups_that_an_interrupted_one_has_placed` and `a_node_gets_ready_though_the_restore_is_not_run_again`, in `node`.
