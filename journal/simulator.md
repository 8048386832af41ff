# The simulator

## The problem

The promises must hold under faults that real processes hit too rarely to test, and the rule of
probation was unproven. We wanted the shipped code, not a model of it, at tens of milliseconds a run.

## How it runs

Each node is a paused single-threaded Tokio runtime, and one thread steps them in a random order, a
few milliseconds at a time. One runtime for all would skip idle time better, but could neither drop
one node's tasks nor freeze them, so it was not built. Steps of 1 ms were estimated to cost several
times the budget, so a step is random, up to 8, 20 or 40 ms by seed. It adds to each message's delay.

Each storm draws a few kinds of fault rather than all, so that groups have leaders often enough to
go wrong. Limits on caches, appends and retained log are tiny, so that old entries are read from the
log and checkpoints are sent all the time.

At commit `2d65b30`, seeds 0 to 99,999 all pass: 448 simulated hours in 396 s on 12 threads, in the
development profile, on a 32-core machine at a load of about 50. They made 5.4 million acknowledged
writes, installed 158,000 checkpoints, and compared 2.1 million partitions with their recomputation.
The slowest recovery took 11.3 s.

## What it found

Seeds are those of the code at the time. Any change to the code changes what a seed does.

| where | bug | seed |
|---|---|---|
| replication | A new leader could not vouch for its own checkpoint, which an emptied voter needed before anything could commit | 289 |
| replication | A follower kept a leader that had been deposed and removed, for 45 s | 349 |
| epoch | An owner restarted just after `Collect`. It answered pings and never opened its channel, so all epochs stopped for good | 12052 |
| cluster | An emptied node was given a replica and the lead after the placement had left it, and never learned the target | 7774 |
| cluster | An old disk brought back a removed id at an address that had joined again, and a group waited for the new id for ever | 26742 |
| cluster | The same node, restarted under its new id before it had synced the removal of its old replicas, refused its own log for ever. Found in a second long run, on fresh seeds | 128044 |

All six are failures to recover. It found no lost write and no wrong answer. One more failing seed
was the model's fault: it gave a node another id's log without that id, and the node rightly refused
to start. An old log now comes with its identity.

## Replay was not exact at first

The test of twelve seeds passed, but two long runs gave slightly different totals, and 38 of 6,000
seeds turned out to differ between runs. A runtime drops its tasks in an order that goes by their
ids, which all threads draw from one counter, and peers saw that order as connections closed. A
crash now closes the connections first. After that none of the 6,000 differed. The test replays 150
seeds on two threads at once, and the binary prints a digest of the whole run.

## Planted bugs

Each was planted alone at `2d65b30`, and run from the first seed of the scenario that exercises it.
The count is of that scenario's seeds, up to the first that fails.

| where | bug | caught by | seeds |
|---|---|---|---|
| replication | A follower acknowledges before its sync | `ProbationEndsWhole` | 14 |
| replication | Every replica treats a write as synced at once | `ProbationEndsWhole` | 16 |
| replication | A vote from an old disk counts | `ProbationEndsWhole` | 1 |
| replication | A candidate on probation wins with a majority | `ReplicasAgree` | 2 |
| replication | An acknowledgement on probation counts toward a commit | `ReplicasAgree` | 96 |
| replication | Probation ends before the log has arrived | `ProbationEndsWhole` | 1 |
| replication | Probation ends without a round | `ProbationEndsWhole` | 140 |
| replication | The leader keeps its idea of a restarted follower's log | `Recovers` | 11 |
| replication | A heartbeat commits a log that is no prefix of the leader's | `ReplicasAgree` | 2 |
| replication | A read does not wait for its round | `ReadIsFresh` | 2 |
| replication | A new leader reads before it has committed | `ReadIsFresh` | 7 |
| replication | A proposal succeeds when its position is applied, whatever the term | `AnswerIsTrue` | 124 |
| exchange | End is sent on drop | `QueryIsWhole` | 1 |
| exchange | End overtakes the last block | `ExactlyOnce` | 1 |
| meta | A stale coordinator's commit is taken | `EpochsInOrder` | 1 |
| meta | `pinned_at` follows the clock back | `EpochsInOrder` | 1 |
| epoch | The start position is off by one (the commit rule refuses every epoch) | `Recovers` | 1 |
| epoch, meta | The same, with that part of the commit rule gone | `ExactlyOnce` | 1 |
| epoch | The staged position is off by one | `ExactlyOnce` | 11 |
| epoch | A reader does not notice that its owner has restarted (the real bug above) | `Recovers` | 13,366 |
| cluster | The current epoch is answered without a majority | `EpochsInOrder` | 13 |
| cluster | A read shares a look-up that was sent before it | `EpochsInOrder` | 1 |

Three of these were missed at first, in 5,000 or 10,000 seeds, and each changed the simulator:

- *Counting acknowledgements on probation* needs a leader that sleeps through its deposition and
  wakes beside an old disk. That is now one compound fault.
- *An early end to probation* needs two more faults within milliseconds to lose anything. The
  invariant is now checked directly, after every step.
- *A stale commit* is hardly ever sent, because a real coordinator notices first. A client now sends one.

Random faults did not reach five more. Each now has a test of its own, which fails when the bug is planted:

| bug | seeds tried | why they missed it | caught by |
|---|---|---|---|
| A trial is granted for a term that the voter is already in | 10,000 | It needs a leader that forgets its term before any voter has an entry of it. | `a_leader_that_forgets_its_term_does_not_lead_it_again` (replication), which copies the voters' disks in that millisecond |
| A majority ends probation, instead of every voter | 10,000 | It differs only with five voters, during an election that is half done. | `probation_lasts_until_every_voter_has_confirmed_the_leader` (replication) |
| An owner takes a failed channel for a finished one | 5,000 | It uses only the tasks whose readers finished, and the commit rule compares the ranges. | `a_channel_that_fails_is_not_taken_for_a_finished_one` (epoch) |
| An owner ignores the reply that it was not staged | 5,000 | That reply means a later attempt, so its commit is refused. | `ExactlyOnce`, in the first seed of a scenario whose partitions refuse every fifth attempt |
| Two attempts share their channels' ids | 5,000 | The exchange refuses a used id, which costs an attempt. | `an_attempt_gets_nothing_that_an_earlier_one_sent` and `no_two_edges_share_an_id` (epoch) |

The second, third and fifth tests demand the rule itself, and do not show a lost write.

## What it cannot see

It asks for progress only after a storm. Runs on real machines found that a leader with a full disk
stopped every epoch while the fault lasted, which passes here. A check that a single fault is ridden
out would be the most useful one to add. The quick seeds are also too few for the rarest bugs: only
a long run guards the restarted owner.
