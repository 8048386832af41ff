# A first claim under a missing mount makes a cluster take itself for a copy

**Found by** CI, in which `the_marker_of_a_refused_setting_does_not_pass_for_the_store` failed twice under load.

**How it showed.** After the share was mounted again, no rows went cold, and a node logged "this cluster is a copy". Nothing was lost.

**Cause.** Before it wrote its first token, a node only checked that there was some marker. A refused setting can leave one under the mount point, so the token went to the node's own disk.
Once mounted, the node missed it in the store, which is a sign of a copy. That verdict takes a second, so the test could pass by uploading its rows sooner.
The back-off of uploads and the changes to restored rows were wrong guesses.

**Fix.** A first token is written, and a missing one counts, only if most of the meta group sees the marker that the node sees. Uploads make the same check with their region's nodes.
It replaces a question to all running nodes, which one node without its mount failed for all others.

**Test.** `nodes_that_lack_their_mount_at_their_first_claim_are_not_taken_for_a_copy` in [cold.rs](../../crates/tidemark/tests/keeping/cold.rs).

**Cost.** If the meta group's nodes do not answer, a first claim waits 10 s for its next try. Uploads do not wait for it.

**Left.** A mount that goes between that check and the write, and uncovers such a marker, would still have this effect. Setting `cold_store` again ends it.
