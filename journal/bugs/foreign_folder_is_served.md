# Another cluster's folder was served

**Found by** an independent test of operators' tools, run by a model.

**How it showed.** A node was started on its folder from an earlier cluster, without the file `identity`. Queries gave that cluster's rows.

**Cause.** Only `identity` named the cluster. The log named just the node, and ids begin at 1 in every cluster.

**Fix.** The log names its cluster too, from the first start after its identity is saved. A node whose log names another exits, and
changes nothing. `init` refuses a mixture of folders. If all have lost just their identities, it gives them their old cluster's id, since
a single node has no seed to ask and came back that way before.

A folder of format 1 or 2 is named at its first start. One that has also lost its `identity` by then [is refused](old_foreign_folder_replaces_replicas.md).

**Cost.** One more key in the log.

**Test.** `a_folder_without_its_identity_serves_only_its_own_cluster` in `crashes`.
