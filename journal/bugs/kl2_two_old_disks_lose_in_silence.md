# Two old copies lost saved writes in silence

**Found by** the simulator, and shown by an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** Nodes 1 and 2 were copied while node 3 was written off, and later started on those copies. Half the rows were gone, and
`status` said only that node 3 was catching up.

**It cannot be prevented.** Take two runs that are the same until the copies are made. In one, both nodes then lose power and return. In the
other, the cluster goes on, and they are later put back on the copies. Until node 3 speaks, they have the same bytes and get the same messages in both.
The first run is promised service: one node is written off, and others restart. So they serve in the second too.

**Fix.** It is detected when the two histories meet. A leader has all that was committed up to its term, so a follower that finds another term at a position
that it has committed has a proof. Both histories may use the same term, so a heartbeat also says where its term began.
The follower then takes nothing, the leader steps down, and neither votes while both run. Clients and `status` are told why, and
[an operator chooses](../../docs/troubleshooting.md#a-group-has-two-histories). Nothing is stored, since the proof comes again at each meeting.

There is no false alarm, because it rests on no timeout. `recover` gives the lost replicas' places to new ids, and a restore only appends.
Halting the node with the longer log was rejected: the others would go on without it, as silently as before.

**What is still missed.** The returning replica knows only the commits that it has stored, so one group's last write may be overwritten. The
meta group commits all the time, and stops. Nothing is seen if the third node has been replaced meanwhile, or if the second history has already dropped
the log that overlaps the first, and sends a checkpoint.

**Cost.** One more number in a heartbeat.

**Test.** `two_old_disks_stop_when_they_meet_what_they_have_lost` in `replication`. The simulator would see a false alarm as a group that does not recover.

Since then, [copies of files wait for a node with an original folder](../copied-folders.md), so two copies and an empty folder serve nothing.
The test is `copies_without_an_original_serve_only_once_they_are_accepted` in `crashes`.
