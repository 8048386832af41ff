# One damaged `identity` at an upgrade stopped the cluster

**Found by.** An independent test of the latest fixes, run by a model.

**How it showed.** Three nodes of format 2 are stopped, one loses its `identity`, and all start with this release. That node exits. The
others have restarted and so need its vote: queries get `40001` until an operator empties its folder. Nothing is lost.

**Cause.** [The refusal of old folders that may be foreign](old_foreign_folder_replaces_replicas.md) cannot tell a cluster's own.

**Fix.** Once a running cluster has admitted such a node, it closes its log, moves its data into `untraced.N/`, and joins again as with an empty disk. That cannot
happen any sooner, since `init` brings back a cluster of such folders. The log moves last, so the next start finishes what a crash has cut short. Nothing is deleted, for it may be some cluster's only copy.

**Cost.** The node fetches all its replicas again, and the old files take room until an operator deletes them. A folder that was mounted by mistake must have them moved back.

**Test.** `a_folder_of_format_2_without_its_identity_is_set_aside_and_its_node_votes` (crashes). It replaces the test that demanded the exit.
