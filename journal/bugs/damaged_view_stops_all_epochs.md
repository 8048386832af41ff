# One damaged view stopped all epochs

**Found by** an independent test of storage, run by a model.

**How it showed.** On one node, a byte changed in a view's state. No epoch committed once its stream got rows, and no client was told why.

**Cause.** Damage failed the attempt, so that another replica would take over, even if there was none.

**Fix.** After eight failed attempts, the leader of a partition whose replicas are all damaged treats damage like a bug in a task. That alone would stop the view's whole cohort. So a view that a fill can give back whole is suspended without its state, and `RESUME` fills it again.

**Cost.** Epochs stop for those attempts, about 5 s. The meta group drops the state only from format 5 on.

**Test.** `damage_to_the_only_copy_of_a_view_suspends_only_that_view` (limits). The finder's script showed the bug without the fix, and held with it. The test fails on a build from before the fix.

**Not fixed.** A view with history from expired rows keeps its state, and may stop its cohort. Damage to a keyed table's rows, or to a queue, still fails every attempt that reads it.

**Open.** [A script](../../scripts/bugs/open/damaged_keyed_table_stops_all_epochs.py) shows it for a keyed table.
