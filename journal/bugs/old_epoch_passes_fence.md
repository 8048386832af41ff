# `read_epoch` reached a fenced view's rows

**Found by.** An independent test, run by a model.

**How it showed.** After an upgrade a fenced view gave `55000`, but gave its wrong rows under `SET read_epoch` with an epoch from before.

**Cause.** Fences are read from the epoch's catalog, and that one had never been reviewed.

**Fix.** A node reviews such a catalog when a client names its epoch. Sound views and tables are read as before.

**Test.** `an_epoch_from_before_the_upgrade_has_its_fences`.
