# A grown cluster was ready with one copy

**Found by** an independent test of disks, run by a model.

**How it showed.** Two nodes joined a cluster of one. All were ready and healthy at once, so the first node's disk was replaced, and everything was lost.

**Cause.** Readiness and `status` compared with the placement, which gives a group its next replica only a few groups at a time.

**Fix.** Both compare with three replicas, or one on each node. A node is not ready while it lacks a group that has too few.
The first node stays ready, so clients are served throughout. The second and third take longer to become so.

**Test.** `a_node_that_grows_a_cluster_to_three_is_ready_only_with_a_copy_of_everything` and `status_counts_sound_copies_and_not_placed_ones` in `node`.
