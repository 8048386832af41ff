# A renamed field was dropped in silence

**Found by** an independent test, run by a model.

**How it showed.** Once the producer had renamed `kwh` to `energy`, rows had NULL, with no reject.

**Cause.** Each record was judged alone, and may lack optional fields and have unneeded ones.

**Fix.** Debezium sends every column in every event, so none of its fields is optional. Each partition saves with its offset which columns the last event left unfilled, and which spare fields any has had. An event that leaves another unfilled and gains a new spare one stops the source. Columns count by their ids, and a field is not new because its column was dropped, so this holds across any `ALTER TABLE`.

**Why no server can do so for plain records.** Take any run of records `{id, kwh}`, and then `{id, energy}`. One producer has renamed its field. Another has an optional `kwh`, and sends an unneeded `energy` only when that is missing. Their topics have the same bytes, and their tables and options are the same. The second's record must become a row with NULL, so the first's does too. [Avro does better](renamed_avro_field_no_longer_stops.md). In JSON, only the table can say that a field is required, and under `NOT NULL` the record is rejected, with its bytes.

**Failed attempts.** Columns first counted by their positions, and all was forgotten when the table lost or widened one. A rename just then was missed. Any source stopped at such a record after 100 that had the field. That [stopped sound ones](sound_records_stop_a_source.md), and still missed a rename after 99.

**Cost.** About 30 bytes with each offset, in format 5. An origin that drops one column and adds another at once needs an `ACCEPT` too. The sets have 64 bits and a count, so a wide table can miss a rename that comes together with another change of the origin's columns.

**Test.** `a_column_that_the_origin_renames_stops_a_source_and_one_that_comes_or_goes_does_not` (`tests/kafka/fields.rs`) and `a_renamed_field_is_seen_across_any_alter_and_no_other_change_is_taken_for_one` (`ingest/src/records/tests/crossed.rs`). Both were seen to fail without the fix.
