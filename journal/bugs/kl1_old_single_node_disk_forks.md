# A copy from a cluster of one node began a second history

**Found by** a review of the code, and shown by an independent test of disks, both run by a model.

**How it showed.** A cluster grew from one node to three. Node 1 was started on a copy from before that, led every group alone, and
acknowledged a write that the others never got.

**Cause.** Probation asks for every voter's word, and a sole voter has that by itself.

**Fix.** Every membership goes through a sole voter's log, so a node that knows a later one proves the log old.

- Before it opens such a replica, a node asks its seeds, its fellows, and whoever dials it within a second. A replica that is proved old
  is emptied, and catches up. If `--join` names other nodes, one must answer, except after `recover`.
- One that has led alone and then hears another replica lead or campaign stops, and says so. The others go on. A restart gives up what it alone has.
- A first node that fetches its log again is a sole voter for a part of the way. It could elect itself if its leader was lost just then. It no longer campaigns there.

Comparing topologies was the first idea. But a peer can have a newer one than a node that crashed before saving it, so that would
have emptied the only copy of a sound cluster.

**What cannot be prevented.** Take a copy that is started with its old flags while it is cut off. Its folder, flags and messages are those of a
cluster of one that never grew and has restarted, which must serve. So it serves too, until the first contact.

**Cost.** A single node starts 1 s later. One whose `--join` names other nodes waits for one of them.

**Test.** `a_copy_from_a_cluster_of_one_catches_up_with_the_cluster_that_has_grown` in `crashes`. In `replication`,
`a_sole_voter_that_was_outgrown_stops_at_first_contact_and_the_others_go_on` and `a_first_node_that_fetches_its_log_again_does_not_lead_alone_halfway`.

Since then, [a copy of files knows that it is one](../copied-folders.md), and waits. What is left takes a snapshot of a disk. The tests in `crashes` are now
`a_copy_from_a_cluster_of_one_waits_while_it_is_cut_off_and_then_catches_up` and `a_copy_without_a_stamp_waits_for_its_seeds_if_it_is_from_a_cluster_of_one`.
