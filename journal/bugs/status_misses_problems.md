# `status` was healthy beside a suspended view or a failed restore

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `status` named no problem while a view was suspended, nor while a stopped restore made every table give `57P03`.

**Cause.** It looked at nodes, groups and the last epoch, and not at the catalog.

**Fix.** It names both. A cluster in which an operator has suspended a view is therefore not healthy.

**Test.** `status_names_suspended_views_and_an_unfinished_restore` in `node`.
