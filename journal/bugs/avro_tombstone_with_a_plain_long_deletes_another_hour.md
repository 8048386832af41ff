# An Avro tombstone with a plain long deleted another hour's row

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** In a zone other than UTC, a key had a plain `long` and its value Debezium's timestamp, or the reverse. The tombstone removed the row of another hour. 0.3.0 removes the right one.

**Cause.** [The fix for JSON](flattened_tombstone_deletes_another_hour.md) knew a bare number only as JSON's digits, and not as Avro's integer.

**Fix.** Both count.

**Test.** `an_avro_tombstone_deletes_its_own_hour_whichever_of_key_and_value_has_a_plain_long` (`tests/kafka/formats.rs`) tries all nine pairs of forms. It was seen to fail without the fix.
