# Sound deletes with printed keys fill the rejects

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** With an envelope, `StringConverter` and a table keyed by one text, each delete was applied, and its tombstone rejected.

**Cause.** [The fix for such tombstones](flattened_delete_with_a_string_key_keeps_its_row.md) took a delete for a row like any other.

**Failed attempt.** Such a tombstone was not rejected if the partition's last row came in a delete. That [lost the tombstones of other rows](printed_tombstone_after_another_delete_is_lost.md), and was undone.

**Other way.** To exempt envelopes would miss rewritten deletes, and every tombstone whose delete has been compacted.

**Not fixed in 0.4.0.** An exact rule needs the last delete's key, saved with the offset. The table is right, and only the reject is needless. For a key that is no text, each tombstone is a reject in 0.3.0 too.

**Closed.** [A source now declares what its events are](../declared-events.md). The last delete's key is saved with the offset, and its tombstone is passed over. The test is `a_printed_tombstone_passes_only_after_its_own_delete` (`tests/kafka/declarations.rs`).
