# A moved cluster's sink cannot resume during an upgrade

**Found by** an independent test of the fix for going back, run by a model.

`RESUME` did nothing. At the upgrade's end the sink was suspended, and the cluster's own destination of backups refused.

**Cause.** [Our fix](../going-back.md) held sinks until the fork, which needs format 5.

**Fix.** Such a copy suspends them by an ordinary change. Its late fork leaves them and its name in backups as they are.

**Test.** [Its script](../../scripts/bugs/mended/moved_clusters_sink_cannot_resume_during_upgrade.py). Its finder saw it fail; we ran it only with the fix.

**Cost.** Two copies that are both accepted during an upgrade have one name in backups.
