# A clone's backup deletes its original's

**Found by** an independent test, run by a model.

The clone ran the same `backup --keep 1`, and the original's backup was gone.

**Cause.** A destination knew a cluster by its id, which a clone keeps.

**Fix.** A copy begins [a history of its own](../going-back.md), whose first epoch is a part of its name in backups.

**Test.** [Its script](../../scripts/bugs/mended/clones_backup_deletes_the_originals.py) showed the bug before the fix, and was made stricter afterwards.

**Cost.** A moved cluster needs a new destination, and one whole backup.
