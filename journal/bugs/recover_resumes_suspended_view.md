# `recover` resumes a suspended view

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An operator suspends a view. The cluster loses two nodes, and `recover` rebuilds the views. That view then runs again, and the report does not name it.

**Cause.** `Catalog::rebuilt` suspends every view with the rebuild as its reason, in place of any earlier one, and has each resumed when its fill ends.

**Fix.** The views that waited for a `RESUME`, and their readers, are taken out of the rebuild. They have no state, so they hold no stream, and `RESUME` fills them.
An entry of format 3 replays as it did.

**Test.** `a_suspended_view_stays_so_when_the_views_are_rebuilt` (healing).
