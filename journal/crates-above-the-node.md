# Splitting the node and the gateway

## The problem

`Node` had methods in 51 files and `Connection` in 32, and `node` was in 63 of 167 commits. An edit of a statement's grammar rebuilt the protocols, and an edit of `load` the whole binary.

## What moved

| from | to | what it no longer shares |
|---|---|---|
| `node/src/backup` | `backup`, with the type `Backups` | The holds of running backups are its own. `Node` keeps only the check that a table is being restored. |
| `node/src/recovery` | `recovery`, with the type `Recoverer` | The node still keeps the file `catalog`, since it must be read before the node joins. |
| `gateway`'s connections, logins, `pg_catalog` and subscriptions | `session`, with the type `Sessions` | It knows no socket. The gateway's shared state fell from 17 fields to four. |
| `gateway/src/statement`, and the options of `COPY` | `sql::statement` | It knows neither the node nor Kafka. `Setting` moved to `catalog` for that. |
| `tidemark/src/files` | `files` | It builds beside `node`, not after `gateway`. |

No stored or sent byte changed. The list of types only names other crates.

## What is left

`Connection` still has all its methods, and a transaction its 29 fields. `Node` still owns corrections, the cold tier and spools. Both new types reach into four public fields of `Node`.

## A trap in sharing build caches

Checkouts can share `target/` by hard links if they are built at one path, but not `target/*/incremental`. The compiler overwrites `*.pre-lto.bc` and `thin-lto-past-keys.bin` in place, so one checkout's code reached another's. It showed as `undefined hidden symbol` at the link.
