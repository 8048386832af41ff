# A backup failed if a region's replicas moved

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** While a backup ran, the cluster grew from three nodes to nine, or its nodes were replaced. The backup ended with `XX001`, naming damage that did not exist.

**Cause.** A replica that moves away deletes its folder, also the segments that a backup holds. The command began again only after `72000`.

**Fix.** A hold remembers which replicas it is of. A read that fails after its replica has gone gives `72000` (`Replicas::watch_life`).

**Cost.** Everything is copied again, as [after restarts](backup_fails_in_rolling_restart.md).

**Test.** `a_backup_begins_again_once_every_replica_has_moved` (keeping).
