# What we assume of others, checked

The code was read beside the source of `raft` 0.7.0, `raft-engine` 0.4.2, `tonic` 0.14 and `hyper` 1.13.
Where a real client or server could judge instead, it did. The two worst findings were not in the
log, where we looked first, but where clients' data comes in.

| found | effect | now |
|---|---|---|
| Tonic ends a cancelled request's stream as if it were whole | Half an ingest was saved, and its retry dropped as a repeat | The cancel is an error |
| x86's own NaN has its sign set, and Arrow compares bits | It was below zero, unequal to `'NaN'`, and a group of its own | Every NaN comes in as the same one |
| The engine cuts its last file at any bad batch | A lone node lost acknowledged writes without a word | The log is set aside whole, with an error |
| A full disk leaves an empty last file | The next start took the log for damaged | That file is deleted first |
| A purge's failed sync is a panic, which we caught | A later purge could delete the only sound copy | The node stops |
| Arrow's dates reach further than ours | One ingested row failed every query that printed it | `22008` |
| Portals end with their transaction | Ours could be read in the next | Closed at `COMMIT` and `ROLLBACK` |
| A name is durable only once its folder is synced | Four places did not sync | They do |

## The log library

**Dropped entries come back.** The engine writes no truncation into its queue of rewritten entries, so
a restart [can revive them](fleet.md#the-rolling-restart-found-a-bug-in-the-log). The first fix, in
`aa56cd2`, had any write that left a gap wipe the group's entries first. That would hide a real gap. It
also missed the mirror case: a purge that fails, or runs beside a wipe, can lose the wipe's record, and
the revived entries are then *above* the next one, which is another panic.

Revived entries do harm only when the replica's own record says that its log is empty. Otherwise live
entries follow them, and recovery drops what does not meet those. So a replica that opens on an empty
log wipes what the engine has. A write that does not meet the log is refused before it is saved, since
the engine would save it first and panic after.

Reading could not settle the races between purges and writes, so a test makes them: random appends,
overwrites, truncations and wipes on files of 64 KiB, with both kinds of purge beside them, purges cut
short, and restarts, against a model. 400 seeds, which is 10,000 restarts, lost nothing:

```sh
TIDEMARK_LOG_SEEDS=400 cargo test -p tidemark-replication --lib every_log
```

It does meet one assertion in the engine, when a wipe overtakes a purge. That purge deletes nothing, and the next one works.

Real processes, by `tidemark bench --profile small --fault rolling-restart`, with their folders in memory
on a busy 32-core machine:

| nodes | regions | rows/s | time | restarts | views | largest log at the end |
|---|---|---|---|---|---|---|
| 5 | 90 | 250,000 | 480 s | 63 | all right | 8.0 GiB |
| 4 | 72 | 120,000 | 600 s | 12 | all right | 1.3 GiB |

No node panicked. The first run is invalid by the benchmark's rule, with 284 leader moves a minute of the
300 asked for. It also proved less than we meant it to: nodes that restarted every 40 s never purged,
which is [now fixed](replication.md#a-node-that-keeps-restarting). The second went through about 320 log
files and 30 of rewrites on the node we looked at.

**Torn or damaged.** The engine's default recovery cuts the last file at its first bad batch, empties it
if its header is bad, and cuts *any* file whose last batch is bad. Probation makes that safe in a cluster,
but a lone node went on without its last writes. Now `log/tail.rs` does all the cutting, and the engine
tolerates nothing. A bad batch counts as damage if a later sync is known to have finished, which a whole
closing batch with another batch after it shows.

**A full disk.** On `ENOSPC` the engine starts a new file. If even its header does not fit, the file stays,
empty, and writing goes on in the old one once there is room. After a kill the old one ends in unused
zeros, which are tolerated in the last file only.

**Panics.** Recovery runs on the engine's own threads, where our guard against panics did not reach, so a
hole would have stopped the node at every start. And any panic at opening had counted as damage, even a
failure to start a thread. Only the one about a hole does now.

Left as it is:

- Damage within the last two syncs looks like a torn write, and is cut.
- The queue of rewrites has no closing batches, so damage to a footer in its last file is cut too. A
  replica that then lacks entries is fetched again, or closed if it is alone.
- A power cut that tears the middle of a rewrite of rewrites shows as damaged entries, with the same end.
- The halt on a purge's failed sync goes by the panic's text, and has no test.

## Raft

Nothing was found beyond what [replication](replication.md#what-the-released-libraries-do) lists.

| the library needs | we |
|---|---|
| Entries readable from the store before `advance_append_async` | Append them to the store first. |
| Votes and acknowledgements sent after the sync | Queue them behind the last unsynced write. |
| No unsynced entries on becoming leader, which it asserts | Send requests for votes only after those syncs, in a handover too. |
| `on_persist_ready` in order, and for every number | Give a `Ready` without a write the number of the one before it. |
| Applied never above committed at opening | Open at the least of the checkpoint, the stored commit and the first unapplied change of membership. |

Its read index, changes of membership and snapshots are not used. Ours are the simulator's to check.

## Syncs and renames

Regions, view state and the meta group sync their files, then the folder, then replace the manifest, and
only then delete. After a failed replacement they keep the files of both manifests. A failed sync of a
segment discards a file that can be written again; one of view state stops the node. Checkpoints that
arrive are synced before they are moved in.

The folder was not synced after the engine made its first files, after the meta checkpoint was removed,
or after an export was renamed. Nor was it at opening, although a killed process may have renamed a
manifest and not synced it, and the next one deletes files on its word. We could not show a loss from any of these.

## Parquet

Parquet's own statistics are neither written nor read, so its rules for NaN, -0 and shortened text do not
apply. Our zones have no bounds for floats or for text over 128 bytes.

- 1,283 random conditions on 14 columns of extreme values, with casts and time zones, counted the same rows
  in `WHERE` as in a `CASE` that prunes nothing. About a third ran on the tail, the rest on segments.
- PyArrow, DuckDB and Polars read the same values from those segments, though we encode the integer pages
  ourselves. PyArrow's equal the tables'. Intervals are 16 opaque bytes to them, and doubles that are short
  decimals appear as decimals.

## PostgreSQL's protocol

1,500 random scripts of up to six steps (simple queries, pipelines, named statements and portals, row limits,
errors, `COPY` both ways, `Flush` and `Sync`) went to us and to PostgreSQL 15. Both saved 189 rows. The
kinds, tags, SQLSTATEs and transaction states of the replies differed in 131:

| scripts | difference | |
|---|---|---|
| 89 | No warning for `SET LOCAL` outside a block | left |
| 36 | Bad data and then `CopyFail` gives `57014`, since we decode in chunks | left |
| 5 | A portal outlived its transaction | fixed |
| 1 | A portal is gone in a failed block, where PostgreSQL still describes it | left |

Cancel requests and the negotiation of versions were only read.

The NaN was found by sending odd Arrow values, and then by the same bits in a binary `COPY` and a binary
parameter. Arithmetic already made every NaN positive, and views' keys ignored its sign, so a view and its
query could disagree. Text could do it too, as `'-NaN'`.

## Flight SQL

A write is all or nothing only if the end of its batches can be told from their loss. Tonic turns a
`CANCEL` on a request into a plain end, and hyper drops the handler only when it next waits, which is after
the write has been sent. With the ADBC driver, an ingest whose source raised an error after three rows
saved those three, and so did one that was cancelled. Both now save none.

A client that *closes* its stream when its source fails has said that it is done, and no server can tell.
The Rust client in `arrow-flight` 59 does that.

Nanoseconds are cut to microseconds toward 1970, where `COPY` would round them.
