# The epoch commit

## The problem

An epoch takes rows from every region, changes view state in every partition, and must become
visible everywhere at once or not at all, while any node, the coordinator included, may die or
freeze at any step. It happens every second, so a fault may cost one attempt but never a recovery.

## What we built

Owners save their changes in their own Raft groups, marked with the attempt, and one entry in the
meta group then names the pins and the staged versions. The meta state machine checks the rule
(`crates/meta/src/epochs.rs`), so a deposed coordinator that wakes up can send whatever it likes.

Three choices made the rest small.

**The attempt number is the version of view state.** Attempts rise for ever, and each record says,
for each partition, which attempt last changed it. There is no "commit" or "abort" message to the
partitions, and so none to lose. A read names a version and gets it, even if the replica still
calls it pending. The next attempt's changes name their base, which promotes the pending version or
drops it, in the partition's own log and so alike on every replica. A partition with no changes
writes nothing.

**Owners are told which readers count.** The first plan had owners hold each reader's parcels apart so
that a silent reader can be replaced. Our first sketch sent owners a "drop this reader, add those"
message. It has a race: one owner has the old reader's End and starts computing while another does
not. The commit rule would catch that, at the price of the attempt. So owners now wait for an `Own`
call that lists the tasks. It costs one more hop, [unless every reader is an owner](rounds.md), and there is no race left.

**`FLUSH` is a read index plus an ordinary wait.** We considered strict attempts, in which readers
confirm their leadership before pinning. Instead the gateway asks each region for a read index and
then waits for an epoch that covers those positions, exactly as read-your-writes and keyed writes
do. The coordinator knows one kind of waiter.

## Where we left the first plan

| the plan said | we do | why |
|---|---|---|
| A region without a leader is waited for as long as an election takes. | No wait. Any replica pins what it has applied, and the region counts as lagging. | While there is no leader, nothing new is saved there, so waiting makes every other region late for nothing. |
| State is owned by its group's leader. | The leader is preferred, but any replica may own it and forward its changes. | With A cut from B and both in touch with C, Raft is content and moves nothing, yet A and B can never exchange. The coordinator passes both over for 15 s. |
| Names expire by logged time. | By the cluster's own monotonic clock, which each commit advances. | With wall time, one gateway whose clock jumps an hour ahead would free every name in a region, and a retry would count twice. |
| The epoch settles conflicts before it computes anything. | The verdict is the dataflow's first stages. A guarded write's stream rows travel apart and are dropped if it is rejected. | Readers need no verdict, so the protocol has no extra round. |

A rejection must also reach the region, which has to drop the rows and free the name. The region's
leader logs a *settle* entry after the commit. Until an epoch has pinned that entry, every epoch
record repeats the rejection, so a scan on a replica that lags is still right. A first draft let a
waiting writer look for its rejection in the current record. That is wrong: if the writer is slow,
the rejection has been settled and pruned, and it would report success. It now asks for the first
record that covers its position.

Writes are bound only to the catalog of a *committed* epoch. With the newest catalog, a row of a new
keyed table could be pinned by an attempt that began before the table existed, and be skipped.

The reverse case needs a fence, because a write does not consult the meta group: after `DROP TABLE`,
every region logs that the table is gone. We first ignored a region that could not be told. A gateway
cut off with that region would then confirm writes to the old table while others had created a new
one of the same name. The name now stays taken until every region is fenced.

## What failed

The simulator ran 7,000 whole-node seeds before it found anything here. Then:

- An owner that restarts within a second of `Collect` answers pings, but has forgotten its inputs.
  The reader waited for it for ever, and so did every later epoch (seeds 12052 and 16508). Our wrong
  guess was that a peer that answers is a peer that remembers. Readers now ask whether the owner is
  still collecting their task.
- A replica that was created after its node had applied a new topology was never told where its
  group belongs (seed 7774).

With one link cut among three machines, epochs stopped for 15.1 s in one try of three. An owner that
could not reach its partition's leader looked for it as patiently as a client's write does. It now
gives up after 2 s, and is passed over.

On real machines, moving the coordinator's clock two hours ahead for a moment left `pinned_at` there
for two hours, since it never goes back, and with it `now()` and retention. We had thought of clocks
that go back, not ahead. Heartbeats now carry each node's clock, and the median outvotes one.

Reporting a node's resident memory in each heartbeat took 5.3% of all CPU at 1,000,000 rows/s,
because the library walked `smaps`. It now reads `statm`.

## What we learned from other engines

- **RisingWave** has one global barrier too, and its documentation describes recovery as every
  stateful operator going back to the last checkpoint. We wanted a failure to cost only the attempt:
  readers are stateless, and an owner's cache is simply dropped unless its attempt was the one that
  committed. It also changes the catalog through the barrier, which we copied: a definition takes
  effect with an epoch, so no statement sees a view without its state.
- **Materialize**'s `txn-wal` makes writes to many shards atomic through one extra shard that
  coordinates them. Our meta group plays that part, and a reader may use a version that its
  partition has not yet promoted.
- **StarRocks**' epochs carry start and end positions, and one of its reported faults is a start
  that did not advance. So our start is never computed or remembered by a reader: it is the last
  record's end, and the commit rule refuses any other.
