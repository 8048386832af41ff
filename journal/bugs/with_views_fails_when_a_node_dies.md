# `--with-views` fails when its node dies

**Found by.** An independent test of backups, run by a model.

**How it shows.** The command turns to another node, which says that the view already exists.

**Cause.** The repeated request did not know its own views.

**Fix.** It takes over a view of that name with the same query and the same sources.

**Failed attempt.** To let a new command finish the views too, the fence was lifted only after them. But the catalog refuses a view over a fenced table, on every replica. [Another way](with_views_cannot_be_run_again.md) has since worked.

**Test.** `scripts/bugs/mended/with_views_fails_when_a_node_dies.py`.

**Cost.** None.
