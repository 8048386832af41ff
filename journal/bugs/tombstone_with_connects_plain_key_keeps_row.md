# A tombstone with one typed value as its key kept its row

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Such keys of Kafka Connect's JSON and of Avro were rejected.

**Cause.** Any key with a schema was taken for a record.

**Fix.** It is the value of the table's one key column.

**Cost.** None that is known.

**Test.** `a_tombstones_key_may_be_one_value_of_any_type` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
