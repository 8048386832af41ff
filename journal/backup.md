# Backup and restore

## The problem

Replicas survive a dead node, but not a wrong `DELETE` or the loss of a site. A backup must be of one
epoch while writes go on, and must fit a cluster of another size.

## What a backup holds

| option | why, or why not |
|---|---|
| Copy replicas' checkpoints and logs | Tied to the number of regions, since a row's home and identity name one. No other program could read it. |
| Rows only, and fill the views again | Fits any cluster, but gives wrong answers: a view keeps what expired rows gave it, and those rows are gone. |
| **Rows as Parquet, and views' state as it is stored** | Chosen. Rows fit any number of regions. State needs the same number of partitions, because keys do not say which prefix placed them. |

The first two were rejected by reasoning, not built. The second remains as the way into another number of
partitions, and is refused where it would lose something. State is a third of the benchmark's backup (171 of 509 MiB).

An ordinary read holds all history after its epoch, and is cut off after ten minutes. So a backup has each
replica hold only that epoch's files and layers, under a lease.

The command, not the nodes, writes the files. All bytes pass through one machine, which cost it 2 CPU s
for 509 MiB. In return no node has the store's keys or needs a shared folder, and SQL cannot reach either.

## Restoring slept

A restore is named writes, so it can be sent twice. It took seven times as long as the backup. We guessed at
encoding and flushing, but the profile was flat, and `system.epochs` showed the cause: 30 million stream rows
were nearly all in after a second, and then came epochs of 0.13 s, 0.7 s apart. Keyed rows and state wait for an epoch,
each file sent one 4 MiB row group at a time, and a waiting client gets a costly epoch only after a pause.

| seconds, three nodes, shared machine | readings and views, 4 GiB | at 1 GiB | keyed table, 4 GiB | at 1 GiB |
|---|---|---|---|---|
| One row group at a time | 9.2 | 12.0 | 6.6 | 6.7 |
| Four at a time | 4.0 | 8.4 | 3.7 | 6.4 |
| The same, under twice the other load | 6.9 | 12.3 | 3.8 | 8.0 |
| And no pause between epochs, under that load | 6.5 | 11.9 | 3.6 | 4.4 |

Those are single runs. The second change matters only where memory admits few groups at once. Both together, in three
alternating pairs at 4 GiB, took the medians from 12.3 to 7.2 s and from 8.3 to 4.1 s, with the same CPU. What
remains is that state is written twice, to a region's log and then to its partition's, three times each.

Files in flight are outside a node's budgets. At `256MiB` a node peaked at 266 MiB, and at 201 MiB with `--jobs 1`.

## Two kinds of letter had one address

Restored state and readers' bills each chose port `1 << 21`, in different files, and each change passed its own
tests. All such ports are now one enum. Calls between nodes are numbered by hand across crates, where no enum
can reach, so a node panics at its start if two types of request have one number.

## Object stores

The `object_store` crate's defaults suit short reads in a cloud. Its source and a run against SeaweedFS gave these:

| default | trouble | now |
|---|---|---|
| Without keys, it asks the metadata address | A forgotten variable sends requests to a link-local address, or writes under the machine's role | An error and no request, unless `--instance-credentials` |
| 30 s for a request | Twelve files of 16 MiB at once would need 54 Mbit/s | Ten minutes |
| Ten retries, which took 2 to 5 s | A store's restart ends a backup, which cannot be resumed | Two minutes for writes. One came through a restart of the store. |
| Each error repeats those beneath it | A wrong key printed the same XML four times | Once |

CI has a stand-in on loopback, with paged lists and a 503 for every tenth request. It checks the key's id but
no signature. SeaweedFS checked those, over HTTP and TLS.
