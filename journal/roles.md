# Roles

One password gave every client every right, so a dashboard could drop a table. Roles had to guard three protocols
alike, and keep the meta group off the path of a stream's writes. [Security](../docs/security.md) has the model.
Of the options below we built only those that we chose.

## When a `REVOKE` holds

Roles live in the catalog. A read asks the meta group for its epoch anyway, but a write does not.

| option | verdict |
|---|---|
| Ask the meta group for each write | 48,000 writers would wait on one group, and stop during its elections. |
| Check against whatever catalog a node has | Free, but a node that is cut off from the meta group honours a revoked right for as long as that lasts. |
| Check in the region's log | Exact, but each of 12,000 regions would have to log each change of a role. |
| A lease of 5 s, which a `REVOKE` outlasts unless every node has answered | Chosen. A busy node renews it once a second in the background, and it outlives an election. |

This rests on clocks' rates, which data never does. A clock that stands still can lengthen a right, but cannot lose a write.

We assumed that only taking a right away needed care, since a stale node that refuses is safe. The history check showed
otherwise: a node that was frozen during a `GRANT` or `CREATE ROLE` woke within its lease and gave `42501` or `28P01`,
which clients take as final. A node now asks the meta group before it refuses a statement. It cannot do so for a login:
asking only about unknown names would tell a stranger, by the delay, which names exist. So `CREATE ROLE` outlasts
the leases too, and takes 5 s while a node is away. `GRANT`, of which a script may have hundreds, does not wait.

The check's cost was lost in the noise. For a `COPY` of one row, a node's `client` threads took 296, 187, 242, 161 and
108 µs as `tidemark`, who skips it, and 222, 216, 245, 109 and 115 µs as a role: 5,000 writes from psql each, in turn,
with a release build on a shared machine at a load of 60 on 32 cores.

## Smaller choices

- **One place checks.** PostgreSQL, Flight and HTTP all drive one `Connection`, which looks rights up at each use. So a
  prepared statement, a held epoch or a subscription keeps none.
- **A view needs its owner's right to its sources**, unlike a materialized view in PostgreSQL. Ours keeps following them,
  so whoever had once made one would be beyond `REVOKE`.
- **Our own SCRAM exchange.** `pgwire`'s needs the salted password, which logs in whoever reads the catalog or a backup,
  and which psql's `\password` never sends. An independent client tests ours.
- **`tidemark`'s password is each node's, not the catalog's**, so an administrator can log in while the meta group is down.
- **Write names are per role.** Otherwise a role could suppress another's write by using its name first.
- **No right to a server's files.** `load`, `export` and `backup` read and write on the client's side, so nothing needs one.

## A full port

Flight and HTTP first bounded their sockets by not accepting more. A client beyond the limit then hung, and so would
`/healthz`, which has a busy node restarted. Now a place is taken at login, and each port accepts 1,000 sockets more than it
has places. With 5,000 connections open over TLS, libpq's next got `53300` in 7 ms.

The ports together may hold 14,000 sockets, and a process may be allowed only 4,096 files. Clients could then have taken
the descriptors that the log and the segments need, so the limits shrink to fit.
