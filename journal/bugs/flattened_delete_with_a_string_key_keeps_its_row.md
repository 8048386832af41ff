# A flattened delete with a printed key kept its row

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** With `StringConverter` for keys, and a table whose key is one text, each delete did nothing. There was no reject.

**Cause.** The tombstone's key `Struct{id=a}` was taken for the text of a row's key, which no row had.

**Fix.** Such a tombstone is rejected if the partition's last row came with such a key, and that was not its own text. It is saved with the offset, as for integers in binary. A key of any other type was rejected already. So is, needlessly, [the tombstone after a delete](sound_deletes_with_string_keys_fill_the_rejects.md).

**Other ways.** That form escapes nothing, so its value cannot be read back for sure. To reject every tombstone after a key that is not its row's would stop the deletes of a producer that gives keys only to those.

**Cost.** The row stays until the keys are sent as JSON. A tombstone before any row of its partition is still taken for a text.

**Test.** `a_key_that_connect_has_printed_is_not_taken_for_a_text` (`tests/kafka/formats.rs`). Only the finder's script was seen to fail without the fix.
