# One wrong clock expired every row for good

**Found by** an independent test of disks and clocks, run by a model.

**How it showed.** Three nodes restarted, one with its clock 30 days ahead. `now()` jumped there and stayed, and a stream with a
retention of 7 days was empty, new rows included.

**Cause.** The coordinator took the median of the clocks that had been reported lately. After a restart or a freeze, that could
be its own alone. An epoch's time never goes back.

**Fix.** The median is of all listed nodes, and a clock that has not been heard could say anything. That leaves a range in which the median
must lie. The time runs on from the last agreed one by the monotonic clock, and moves only as far as it must to be in that range.
A silent node is not counted once [the cluster has gone on without it](time_stays_behind_after_restart.md).

**Rejected.** Waiting for reports at the start of a term, since a freeze opens the same gap. A cap on steps, since outages
are real. Standing still without a majority, since one clock that is behind and one node that is down would then stop `now()`.

**Cost.** After an outage, `now()` is behind by its length until most listed nodes have reported.

**Tests.** `no_minority_of_clocks_moves_time_after_a_restart_or_a_freeze` in `cluster`, which fails if unheard nodes are left out,
and the simulator's `one_wrong_clock_never_moves_time`.
