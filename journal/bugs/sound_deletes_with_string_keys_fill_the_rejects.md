# Sound deletes with printed keys filled the rejects

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** With an envelope, `StringConverter` and a table keyed by one text, each delete was applied, and its tombstone rejected.

**Cause.** [The fix for such tombstones](flattened_delete_with_a_string_key_keeps_its_row.md) took a delete for a row like any other.

**Fix.** Such a tombstone is not rejected if the partition's last row came in a delete, with an envelope or rewritten.

**Other way.** To exempt envelopes would miss rewritten deletes, and every tombstone whose delete has been compacted.

**What is left.** Such a lone tombstone does nothing if it directly follows another key's delete. For a key that is no text, each tombstone is a reject, as in 0.3.0.

**Test.** `the_tombstone_after_a_delete_with_a_printed_key_is_no_reject` (`tests/kafka/events.rs`). It was seen to fail without the fix.
