# A changed `--zone` was ignored

**Found by** an independent test of disks, run by a model.

**How it showed.** Six nodes were restarted with three zones. All stayed in `default`, and the loss of one zone stopped the cluster.

**Cause.** The zone was read only when a node first joined.

**Fix.** A node that finds itself listed in another zone logs a new command, and the placement then spreads the replicas as it would for a new node.

**Cost.** A node that is started without its `--zone` now moves to `default`, and replicas move with that.

**Test.** `a_restart_changes_a_nodes_zone` in `crashes`.
