# An upgrade made the meta group's replicas differ

**Found by** an independent test of the fixes to views and of the upgrade, run by a model. It was never released.

**How it showed.** After an upgrade from format 2 and one restart of the coordinator, a confirmed table was gone and a
view was back at an older epoch.

**Cause.** [The new review](../upgrade-review.md) raised `Cohort::LAYOUT` to 3. A replica that replayed a cohort's
creation stamped it 3, and one that had it in a checkpoint kept 2. Only the second renewed its doubted views, so their
catalogs parted.

**Fix.** An entry of format 2 gives no cohort a layout above 2, as one of format 1 gives none above 1.

**Wrong guess.** That the difference was harmless until its line was added. The layout decides what is renewed.

**Cost.** None.

**Test.** `a_replayed_entry_gives_a_cohort_the_layout_of_its_own_format` (meta).
