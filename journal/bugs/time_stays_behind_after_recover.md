# `now()` stayed behind after `recover`

**Found by** an independent test of the fixes to clocks and damage, run by a model. It was never released.

**How it showed.** One survivor of three was recovered, and its `now()` lagged by the outage for as long as it ran alone.

**Cause and fix.** As for [a restart among dead nodes](time_stays_behind_after_restart.md). A sole member of the meta group waits for no silent clock.

**Cost.** A sole survivor's clock is believed. Several survivors [agree on a time](recover_leads.md).

**Test.** `nodes_that_the_cluster_went_on_without_do_not_hold_time_back` (cluster).
