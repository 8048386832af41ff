# An emptied first node that was restarted while it caught up led alone

**Found by** an independent test of the fixes to folders and recovery, run by a model.

**How it showed.** A cluster grew from one node to three, and node 1 got an empty folder. All nodes were killed while it fetched its
replicas, and it started first. It elected itself, and stopped as an old copy when the others returned. They were on probation and
needed its vote, so the region had no leader.

**Cause.** The first part of the log names node 1 as the only voter. [An earlier fix](kl1_old_single_node_disk_forks.md) kept such a replica
from campaigning once it had heard a leader, but held that fact only in memory. After a restart, the log looked like that of a cluster of one.

**Fix.** The replica's record stores `has_followed`, in the same write as the first entries that it fetches. Only `recover` clears it
without emptying the replica. A sole voter that has followed never campaigns, says why it waits, and still votes. That stops no sound group, because a group
with two voters never has fewer, except by `recover`.

The first idea was to store that a replica began empty, and to clear that once it had caught up, for fear of a group that shrinks
to one voter. A test of such a move never got there, as leaders refuse it. So no rule for having caught up is needed.

**Cost.** One more field in each record. A log that an older release left half fetched lacks the mark until it hears a leader.

**Test.** In `replication`, `a_half_fetched_first_node_takes_no_write_after_a_restart_and_votes_for_the_others`, which failed
without the fix because node 1 led. `a_follower_that_went_on_alone_leads_after_a_restart` guards the way out by `recover`.
