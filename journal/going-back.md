# A cluster that goes back

## The problem

`--accept-copy`, `recover` and a restore each go on from an earlier state. The cluster kept its id, and counted terms, positions and epochs on from there.
So everything that takes those for names took two histories for one: Raft's log matching, a subscriber's `AFTER EPOCH`, a sink's last record, and a destination of backups.
Independent tests, run by models, showed eight such bugs. In the worst, one query gave 21 rows of one history and 9 of the other.

## The rule

**Going back begins a new history, which shares no name with the one it leaves.**

- It has a random id and a last shared epoch. Each node keeps that `Lineage` in its stamp, with the newest epoch that it has heard of,
  and shows it in every handshake. Two nodes talk only if one's past is a part of the other's.
- Copies fork by an entry of the meta group. A recovery tells each survivor the last epoch of the era that it ends, and handshakes pass that on. So it needs no format of the log, and works during an upgrade.
- A node with a later epoch of that era exits, with its folder whole. If both sides were recovered, both do.
- Epochs leap to the milliseconds since 2026, within their era, and the earlier ones are forgotten.
- A copy may be a clone. So it also suspends its sinks, has another name in backups, and leaves the cold store alone.
- A copied replica may lead only if its log reaches what the rest of the cluster knows to be committed. Otherwise its group waits for `recover`.

No epoch commits on accepted copies before the fork, so the last shared epoch is exact.

## Options

But for one, these were judged by reading the code.

| option | verdict |
|---|---|
| Skip terms, and let Raft's dispute tell | Kept as a second guard, for folders without a lineage. Alone, it lets a checkpoint overwrite the other side, group by group. |
| Run `recover` for every accepted copy | A plain move could fence tables or rebuild views, and a slow node would be given up. |
| A new era, as after `recover` | Every region must log a rewind for that, and two copies would get the same one. |
| A random first epoch | A topic's consumers would see numbers go back. |
| A new cluster id | Nodes accept one by one, and must agree on it before they can talk. Cold objects are filed under it. |
| Refuse every node that `recover` gave up | Most have only been down, and rejoin by themselves. Only those with later epochs than all survivors are refused. |
| Let a recovery leave at a time of day | Built first. A clock that was ahead [hid later writes](bugs/fast_clock_at_recover_hides_two_histories.md). |
| Compare the two clocks in the handshake | It cancels a steady error, but not one that was corrected in between. |
| Refuse only nodes that have served after a restart | It misses those that went on beyond a split network, and then died. |
| Have such a node set its data aside, and join | Under a supervisor that would choose the side by itself, and it can fill the disk. |
| Let a copy go on in a destination whose newest backup it shares | The clone may come first, and prune the original's backups. |

## Wrong guesses

- We took the fork for enough. Our own try with copies of three nodes of six then left [a region behind its epochs](bugs/uneven_copies_leave_a_region_behind.md).
- We meant to fence every table with a write from a later catalog than the recovered one. Catalogs change for many reasons, so that would often have fenced all streams.
  Each node now saves the catalog, and the regions' note of each `ALTER` covers the rest.

## What no server can tell

Two nodes that were given up, and start while the third is away, have the bytes and get the messages of a plain restart. They must serve. They stop when they meet the third, with their folders whole.
No message links their writes to the recovery, so only clocks could say which came first: with the two events swapped, every node has the same bytes and gets the same messages.
A rule that trusts no clock must therefore treat a write from before the recovery like one from after it. It stops the node for both.

A copy from after the last stamp can be written back into the same files, by a tool that leaves unchanged ones and links alone and deletes newer ones. The folder then has the bytes and the inodes of a kill at that moment.
Only the times of change differ, as they do after any `chown`, which Kubernetes runs at a mount. A stamp for each commit would close that gap, at a new file and two more syncs for every write.

Likewise no survivor can know of a `REVOKE` that came while all survivors were down. `recover` says so whenever it revives the meta group.

## What is left

- A copy's fork needs format 5. During an upgrade it has only the skipped terms, its suspended sinks, its name in backups and [the refusal of `AFTER EPOCH`](bugs/subscriber_resumes_over_copy_in_upgrade.md). A recovery that a node of 0.3.0 runs ends no era.
- During an upgrade, a node may keep the id of a recovery that was cut short and lost, and join while the next one is halted. It then takes that one for a rival, and both sides exit. This comes from reading the code.
- A stamp is up to 2 s behind after a kill. An original that ran no longer than that after its copy meets only the guard of terms.
- A snapshot that only the cold tier notices does not fork, since that suspicion can fall on the original too.

## Cost

A node syncs a small file and its folder every 2 s, and writes the catalog when that changes, at up to 1 MB/s. So every folder has the roles' hashes and the connectors' secrets.
A report's answer grows by about 25 bytes, and by 20 for each fork. A lost node that had outlived the survivors needs an empty folder, as the manual has always advised. After a plain move, the operator resumes the sinks, sets `cold_store` again and starts a new series of backups.
