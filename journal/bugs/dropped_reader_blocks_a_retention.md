# A dropped reader kept a view from taking a retention

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** Replacing a view with history by its own query and a first retention gave `55000`, though its only
reader had been dropped.

**Cause.** `can_keep` counted dropped relations, which stay in the catalog as long as their cohort.

**Fix.** It counts only those that exist.

**Cost.** None.

**Test.** `a_dropped_reader_does_not_keep_a_view_from_taking_a_retention`.
