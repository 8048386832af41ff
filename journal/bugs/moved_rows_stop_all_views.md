# A few moved rows with long history stopped all views

**Found by** a test of scale, run by a model.

**How it showed.** Nine substations with 80 days of history changed district, and unrelated views were a minute stale.

**Cause.** A rollup's rescan for lost extremes had no gate, and sought once for each lost group and each substation in it.

**Fix.** [It leaps, and goes in slices](../lost-extremes.md).

**Test.** `a_move_costs_its_history_plus_its_neighbours_and_not_their_product` and `no_epoch_of_a_move_scans_more_for_a_longer_history` (views).
