# Another cluster's folder of format 2 replaced sound replicas

**Found by.** The author of [the fix for format 3](foreign_folder_is_served.md), a model, as what that left open.

**How it showed.** A node was started on a folder from the archive of format 2, without its `identity`. It joined, led a partition, and
installed the foreign checkpoint on both other nodes. Reads of keyed tables then failed on every node.

**Cause.** Logs from before format 3 name no cluster, and an unnamed log was believed.

**Fix.** A node without an identity joins no running cluster if its log is unnamed and has a record of such a format. It exits, and says
what to do. A founding that was cut short has only new records, and `init` still takes such folders, as there is no cluster to harm.

**Not taken.** Emptying the folder, so that the node catches up unaided: it may be some cluster's only copy. Comparing addresses, which a
cluster that is founded anew has too.

**Cost.** A cluster's own folder was refused too if it lost its `identity` before its first start with this release, and the cluster waited for an operator.
So the node [now sets the data aside](own_old_folder_stops_upgrade.md) instead of exiting.

**Test.** `a_folder_of_format_2_without_its_identity_is_set_aside_and_its_node_votes` in `crashes`.
