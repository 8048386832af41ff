# After an outage, a region waited for its copy on an empty node

**Found by** an independent test, run by a model.

**How it showed.** All nodes were killed under writes, and one returned empty. A region of 100 MB behind a link of 40 Mbit/s had a leader
within a second, and took no write for 39 s. No data was lost.

**Cause.** No [probation](../rejoining.md) ends while a change of members is pending. The Raft library takes every entry that a new leader has not applied
for such a change. Applying them took a commit, which with the second replica on probation took the empty one.

**Fix.** The leader asks whether its log really has a membership that is not in effect. The same test then saved a write after 0.7 s, in one run of a debug build.

**Why it is as safe.** The check is there so that "every voter has confirmed" is said of the right voters.

- A membership takes effect when it is applied, so only once it is committed. An elected leader's log has all that is committed, and the log's record lists its
  membership entries. If none lies past the leader's own membership, no earlier term has put a later one into effect. A later term would take a candidate among the same voters, which would not confirm.
- The release never waited for a commit in the leader's term. An idle group, whose disks knew all their entries as committed, was already released without one.
- The other conditions stand. The released replica has synced the leader's whole log, with its first entry of this term. The empty one has voted and
  confirmed, and counts toward no majority until it has that log too.

**What is left.** If the outage came in the middle of a change of members, that group still waits for the copy. So does one that had only two voters.

**Test.** `all_restart_and_two_serve_while_the_empty_one_is_copied` in `replication`, which fails without the fix.
`no_probation_ends_while_an_earlier_terms_change_of_members_is_pending` guards the other side.
