# A node that comes back

## The problem

Raft assumes that a disk never forgets a vote or an acknowledgement. Ours may come back empty,
damaged, or as an older copy that looks like a good one. `raft-engine` adds a case of its own: it
cuts a damaged last file short and carries on, which turns bit rot into an older copy.

The starting rule was unproven: *a restarted replica is on probation, and counts toward no election,
commit or read unless every voter agrees.* This records what it took to make it hold.

## The rule as built

One function, `Membership::agreed`, decides votes, commits, read rounds and whether a leader still
has a quorum: the highest value reached by a majority that is off probation, or by every voter.
The `raft` library is used as released, and knows nothing of it:

- Granted votes are held back, and shown to it together once the rule is met.
- An acknowledgement from a replica on probation is shown only as far as the rule has agreed anyway.
  Dropping such acknowledgements would have stopped the flow of entries, because the library uses
  one number for both flow control and commits.
- Read rounds are ours, numbered within a term, so no context is ever reused.

Probation ends by winning a unanimous election, or by the leader's release. A voter is released when
it holds all that the leader had on first hearing of its new life, and **every** voter has confirmed
a round begun since.

## Where this differs from the first plan

**Release needs every voter, not a majority without the replica.** For up to four voters these are
the same. With five they are not: R votes for C in term 6 and forgets; the leader of term 5 is
confirmed by A and B and releases R; A then votes for C. Now C has C, R and A, and the old leader
has itself, B and R. This is an argument only. The simulator runs five voters, and did not find it
in 10,000 seeds with the weaker rule planted. The price is that a dead voter holds up a release until
it is demoted, 4 s after it is found dead.

**A replica that lost data is rebuilt under its own id.** The plan was to replace it by a new one,
because the library never lowers what it believes a follower has. But when two voters are left and
one returns empty, the change of membership cannot commit until the empty one has caught up under
its old id. So that path is needed in any case, and once it exists the replacement adds nothing.
The library's `Progress` is public, and the leader resets it when a follower's life changes. Replica
ids are still apart from node ids: a node that leaves a group and joins again has a new one.

**Every replica starts on probation, founders too.** Founding a second time on an emptied node is
then harmless. A group's first election takes all its founders.

## What else had to be true

| hazard | answer |
|---|---|
| A late message from before the restart says "off probation, and I have entry 90" | Each run of a node has a random boot, adopted only when it echoes a fresh challenge. A counter on disk would come back old with the disk. |
| A heartbeat commits entries that an old disk holds from an earlier term | A follower takes a heartbeat's commit only if its own log ends in the leader's term. |
| A leader forgets that it led, and wins the same term again. The library repeats its vote for the same candidate | A trial is granted only for a term above the voter's own. |
| A replica that left its group is asked for a vote, and answers like an empty one | It keeps a tombstone. |
| A crash in the middle of installing a checkpoint looks like lost data, and so makes a second forgetful disk | The intent is logged first. |
| A machine's checkpoint is ahead of the stored commit, which is written lazily | Entries up to it are skipped, not assumed committed: after a cut tail they may be stale. |
| The only replica of a group is damaged | It is closed and left as it is. There is nowhere to fetch it from. |

The last but one caused the first bug that the simulator found. A new leader would not vouch for a
checkpoint beyond what it had applied, and could apply nothing until an emptied voter had that
checkpoint. A leader now commits up to its own checkpoint when it is elected.

## The limit

**One forgetful disk for each group, counted from the moment that its copy was taken until its
replica is off probation.** Within that, 100,000 simulated runs lost nothing. With a second
forgetful disk allowed, the 35th seed lost a committed entry. In detail:

- Two replicas that both forget can be unanimous with a third that never had the write. We first left it
  at that. But starting two lost nodes on empty folders is the obvious thing for an operator to do, and
  the cluster then went on at once and called itself healthy, free to reuse positions that were pinned. An empty
  replica, unlike an old one, knows what it is. It now says so with its vote, and no election is won
  while most voters are empty. A group that has never had a leader is exempt, because a slow
  founder is empty too. We first judged that by the commit position, which an idle replica never stores,
  so an idle region still went on by itself.
- An old copy remembers an old membership. If the other members of that one have all left the group
  *and* lost their tombstones since, they answer as empty replicas, and a second group forms. That
  takes another disk forgetting after the copy was made. A copy from when the group had one member
  needs nobody's answer: never restore a disk from before a one-node cluster grew.
- A group of one has no protection. A cut tail goes unnoticed unless its checkpoint is beyond it.
- It costs availability. If one of three is dead and a second restarts before the first is demoted,
  about 5 s, the group waits for the dead one, though the restarted disk is almost surely intact.
  After a power cut everywhere, it waits for all three. Nothing can tell an intact disk from an old
  one, so only an operator can end that wait, with `accept_risk`.

`accept_risk` makes one replica the only member, leaps 65,536 terms and generations so that the lost
replicas are told of their removal if they return, and pads the log past the last pinned position.
It is tested in `tests/groups/rejoining.rs`, and not in the simulator, since it may lose data.
