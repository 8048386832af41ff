# A source skipped records after Kafka was restored

**Found by** putting a broker's folder back from a copy, before any release.

**How it showed.** A source had read 10 records. Kafka went back to 5, and got 9 more before the source looked. It read 4 of those, with no error.

**Cause.** [We compared leader epochs](source_skips_a_cut_log.md), but a restored controller gives the same ones out again, and keeps the topic's id.

**Fix.** An offset is saved with a digest of the last record and the highest timestamp so far. `CREATE SOURCE` finds both for its start.
They travel with the offset, so a kill, a backup and `recover` need nothing new. A reader reads again from that record up to its offset:

| it finds | so |
|---|---|
| The record, as the last | It goes on. |
| Another record, a log that ends too soon, or a leader epoch that does | It fails. |
| Nothing, and the log starts later | It goes on: there is nothing to skip. |
| Nothing, in a topic that is not compacted | It fails: a marker or an aborted record has the offset. |
| Nothing, otherwise | It fails if a committed record before its offset is above the highest timestamp, since it cannot have read that one. |

It checks when it starts, and whenever its client has made a connection, since no restore keeps one open. What it fetched meanwhile is dropped.
A steady fetch adds one hash for each partition, and no request. The error suggests the leader epoch's end or the first such record, whichever is earlier.
The epoch alone may name too late an offset, once it has repeated.

| option | why not |
|---|---|
| Fail whenever the record is gone | It stops a source that is behind on a compacted topic. |
| Go on whenever it is gone | With transactions, many offsets are markers. |
| Begin every fetch a record earlier | A fetch never waits, and each brings a producer's whole batch again. |
| A digest of every record | Each connection would read the whole topic again, and compaction would change the digest. |

**What cannot be told.** Both cases need repeated leader epochs, and timestamps that are not the time of sending.

- *The last record may have been compacted.* A source reads `a b c` at offsets 0 to 2. Kafka goes back to `a`, gets `x c d c`, and compacts offset 2.
  If `x` has the bytes and the timestamp of `b`, every answer of the broker is that of a log that was never restored, so no client can tell.
  If it differs, only a client that remembers each record can. Compaction may leave any one of them, so the client must answer "did I read this?" for each, and no state of a fixed size does.
- *The same record comes to the same offset,* with its timestamp. Any one earlier record may be the only difference, so only reading them all again can tell.

**Tests.** `tests/kafka/snapshots.rs`.
