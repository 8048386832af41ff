# `recover` resumes a suspended view

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** An operator suspends a view. The cluster loses two nodes, and `recover` rebuilds the views. That view then runs again, and the report does not name it.

**Cause.** `Catalog::rebuilt` suspends every view with the rebuild as its reason, in place of any earlier one, and has each resumed when its fill ends.

**Not fixed.** No fix was tried. Every survivor makes that catalog from a logged entry, so keeping the suspension would change what the entry does.

**Test.** [The script](../../scripts/bugs/open/recover_resumes_suspended_view.py) is an expected failure.
