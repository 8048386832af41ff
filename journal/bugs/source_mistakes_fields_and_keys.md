# A source mistook a field, and refused a tombstone's key

**Found by** an independent test against Apache Kafka, run by a model, before any release.

**How it showed.** Every record that had `_id` beside `id` was rejected. A tombstone whose key is one value went to the rejects.

**Cause.** Both fields matched the column, and a key had to be an object.

**Fix.** The exact name wins, and a bare key is the text of the table's one key column.

**Test.** `ingest/src/records/tests.rs`.
