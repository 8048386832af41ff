# Leads about nodes and epochs

**A node that is started on an empty folder during its removal ends unlisted, yet ready.** In three runs it passed `/readyz` at one probe after it had left
`system.nodes`, and failed it 150 ms later. It learns of its removal with its next report. Started after the removal, it joins as a new node.

**An epoch commits without a region that has no majority.** That is meant. The region's pin is empty, the epoch has every write up to its pins, and
`lagging_regions` counts it. `FLUSH` and a connection's own reads wait for their writes. To wait instead would let one region of 12,000 stop every dashboard.
The same holds for a replica that has just started and cannot read yet, if no other can.

**A new coordinator of 600 nodes gave no epoch for 200 s.** [That was put down](../fleet.md#a-fleet-with-no-slack) to handshakes on P-384. Their key exchange
[still used that curve](slow_link_stops_epochs.md), and no longer does. It was not run again at that size.

**Full disks left no leader.** With 60 KB free on each of three disks the coordinator was killed. In two runs a read was answered 2.3 s later, and every region
had a leader. A small insert was saved too, so the nodes may not have counted their disks as full, and this does not rule the lead out.

**A transaction loses its epoch after 45 s of silence.** This is open, and has a script. It needs a node that lacks a replica of what is read: among three,
the frozen node's own replicas have let nothing go. Counting every silent node's holds for ten minutes would keep that much history at each death, and a new
coordinator has never heard them. So a node would have to log its transactions' oldest epoch in the meta group. That was not tried.
