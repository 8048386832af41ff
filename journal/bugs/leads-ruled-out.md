# Suspicions that were ruled out

**A plain `INSERT` during a stream's deleting `TRUNCATE` survives it.** It was saved after the statement, and no later write
may be lost. PostgreSQL ends with the same rows: its `INSERT` waits for the `TRUNCATE`'s lock, and then adds them.

**A terminate just after a commit gives `57P01` for a saved write.** By reading: until the commit has its answer the code is
`40003`, and the statement's completion is then queued without a pause, ahead of the error. So `57P01` ends a connection whose
write was reported as done, as it can in PostgreSQL.

**Under a hold, a correction of an extreme is refused if its time bucket straddles the end of the retention.** Such a bucket did count as a gap, but an
aggregate's scan then finds as many rows as its group has, which proves it. A top's key is never taken for a bucket. The earlier code took the correction in
two runs. Only buckets that have expired whole count as gaps now, and `a_deleted_extreme_gives_way_to_one_that_has_left_the_disk` has the case.

**A row's home hashes Arrow's text, which may change.** All nodes run one release, and `homes_are_those_of_format_1` fails if an update of Arrow changes that text.

**A replica's own segments join a fetched checkpoint unchecked.** By reading: a replica that is known to be damaged supplies none. Any other
keeps a file that it already had, byte for byte, with whatever damage was in it. Nothing spreads, and no sound copy is deleted for it. Reads and the scrub find it as before.

**A replica that does not open is set aside before the offered checkpoint is checked.** By reading: it served nobody, and setting aside deletes nothing.
Its log and vote stay, and its files are kept in `GROUP.damaged` until it is sound.

**An error while the log rotates or syncs stops the node.** That is meant: after a failed sync the kernel may have dropped the pages.
A full disk is waited out, and [an unreadable block at a start](kl6_failed_sync_is_known_by_its_text.md) counts as damage.

**A read error reaches a client as `58030`.** That was seen with [a bad sector](bad_sector_is_never_repaired.md), which is now damage. For
failures that may pass, such as too many open files, it is the right code.

## Rights

- **Wrong passwords from a shared address lock right ones out.** A node can tell a right password from a guess only by checking it, and
  letting it in would give the guesser that answer. Connections and Flight tokens that exist are not affected, nor is `tidemark` by other names.
- **A client in plain text sends its password before it is refused.** HTTP and gRPC put it in their first bytes, before the node has said anything.
- **A running query outlives a `REVOKE`, and a role can `SET` its timeouts away.** Both are as in PostgreSQL, and the manual says so. An
  administrator ends either with `pg_terminate_backend`.

## Flight SQL and files

- **A Flight client that sends neither its token nor its transaction's id writes outside its transaction after a reconnect.** Its call is,
  byte for byte, that of a new client without a transaction. A `write_id` on `BeginTransaction` alone cannot be refused either, as ADBC sends the last transaction's name there.
- **Two stray quotes join rows that hold only text.** The file is, byte for byte, what a correct writer makes of one value of several lines.
