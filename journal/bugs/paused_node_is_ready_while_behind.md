# A node that had been away passed `/readyz` however far behind it was

**Found by** an independent test of the core under faults, run by a model. The last release has it too.

**How it showed.** A node was paused or cut off while 300 MB were written. It was ready 2 s after its return, and needed about 15 s to catch up.
Stopping the next node then left writes without a majority for 11 to 26 s. Nothing was lost.

**Cause.** A replica compared only what it had applied with its own commit position, which never passes its own log.
Probation covers a node that has restarted, but not one that was only away.

**Fix.** A follower notes the commit position that its leader tells it, even from an append that it drops. A node that was out of touch is not ready
until no replica of it lacks committed entries. The finder's script was then ready after 13 s, and the next stop held up no write.

**Not done.** Counting every follower that trails as not caught up would be simpler. But that state also moves epochs' work, and probes use `/readyz` to route clients,
so a busy cluster could turn all of them away. A node that trails only because of load is therefore still ready. `system.regions` shows such replicas.

**Cost.** A node that returns gets its clients later. A rolling restart waits for it.

**Tests.** `a_follower_knows_that_it_lacks_committed_entries` (replication's groups) and `a_node_returns_from_a_silence_until_it_lacks_nothing` (the cluster crate)
cover the two halves. [The same bug on a full disk](full_node_is_ready_while_behind.md) has a test on real nodes.
