# `now()` stayed behind after a restart

**Found by** an independent test of the fixes to clocks and damage, run by a model. It was never released.

**How it showed.** Three of six listed nodes had died and been healed around. The others were stopped for 20 s, and `now()`
then stayed 20 s behind for good, with every clock right.

**Cause.** [The rule against one wrong clock](one_wrong_clock_expires_all_rows.md) waits for most listed nodes, and the dead stay listed.

**Fix.** A silent node has no say if it has no replica left, or if the coordinator is the meta group's only member. Both are facts that
the cluster has logged, so neither a freeze nor a restart can bring them about.

**Rejected.** Leaving out a node after a minute's silence: a coordinator that wakes from a long freeze would again be alone with its clock.

**Cost.** Where only a few nodes hold replicas, most of those can move time while the rest are silent.

**Test.** `nodes_that_the_cluster_went_on_without_do_not_hold_time_back` (cluster).
