# A flattened Debezium delete kept its row

**Found by** an independent test with Debezium 3.2.0 and 3.7.1, run by a model.

**How it showed.** With `ExtractNewRecordState`, each delete went to the rejects. An update stored `__debezium_unavailable_value` over a long text.

**Cause.** That transform's tombstone keeps its schema, so `JsonConverter` writes `null`, or a `payload` of null. Only an absent value was a tombstone. The placeholder was known only within an envelope.

**Fix.** In a keyed table, a JSON record with a key and such a value is a tombstone, as it is to Kafka Connect. The placeholder keeps the row's value in any JSON or Avro source of a keyed table, once format 5 is in force. Without such a row the record is saved as it was sent. A stream has no earlier row, and keeps the text.

**Failed attempt.** A record without such a row was first rejected. An independent test, run by a model, showed that a change of the origin's key then lost its whole row and every later update, as did `start = 'latest'`. That was undone. Such a row [has the placeholder](flattened_key_change_keeps_the_placeholder.md), as in 0.3.0. A stop would halt a table of history, in which no record has an earlier row.

**Other ways.** An option for flattened events would leave the default wrong.

**Cost.** A record with the placeholder has its row read back, so a write has at most 2,048 of them, and waits for an epoch. That test's 60,000 such records took 23 s on three nodes, against 1 s before. A busy writer [held them up](placeholder_starves_a_source_beside_a_writer.md). A record cannot replace a stored value with that very text. NULL for [an unchanged array](unchanged_long_array_becomes_null.md) is still taken as sent.

**Test.** `a_table_equals_its_origin_if_the_events_are_flattened` (`tests/kafka/events.rs`) and `only_connects_null_is_a_tombstone_and_only_in_a_keyed_table` (`ingest/src/records/tests.rs`). Only the finder's script was seen to fail without the fix.
