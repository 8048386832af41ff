# A repeated tombstone deleted another row

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The second tombstone for `"north"`, with its quotes, deleted `north`.

**Cause.** [The rows that existed](tombstones_miss_their_rows.md) decided whether a key was JSON.

**Fix.** A record with a value shows how its producer writes a key in quotes. That is saved with the partition's offset, and decides.

**Cost.** A field of format 5. Until a partition has had such a record, the old rule holds.

**Test.** `a_key_in_quotes_means_what_it_did_in_earlier_records` (`tests/kafka/formats.rs`). It was seen to fail without the fix.
