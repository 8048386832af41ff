# One damaged `identity` at an upgrade stops the cluster (open)

**Found by.** An independent test of the latest fixes, run by a model.

**How it shows.** Three nodes of format 2 are stopped, one loses its `identity`, and all start with this release. That node exits. The
others have restarted and so need its vote: queries get `40001` until an operator empties its folder. Nothing is lost.

**Cause.** [The refusal of old folders that may be foreign](old_foreign_folder_replaces_replicas.md) cannot tell a cluster's own.

**Not tried.** Setting the files aside, and joining as with an empty disk. That cannot happen before the log is opened, since `init` brings
back a cluster of such folders, which may be its only copy. By the time that a running cluster has admitted the node, the log is open and
shared, so the node would have to close it and start over, and survive a crash between moving `log`, `meta` and `replicas`.

**Why the refusal stays.** Without it a foreign folder replaces sound replicas on every node, which is worse than a stop.

**Test.** `scripts/bugs/open/own_old_folder_stops_upgrade.py`, an expected failure.
