# Rare values of sources were misread or refused

**Found by** independent tests of sources, run by a model, and by reading the code.

| how it showed | cause | fix |
|---|---|---|
| A nested Avro UUID lost its dashes. | Its logical type was not read, so it was mere bytes. | It is read. A source of format 4 keeps the old text. |
| An array of `bytes` filled `numeric[]` with its hexadecimal digits. | Elements were spelled as in a document, whatever their column. | Only texts, documents and UUIDs take that spelling. |
| A tombstone for 825373492 deleted the row 1234. | Its four bytes in binary are those digits. | A partition saves whether its last key was its row's integer in binary. Its tombstones of 2, 4 or 8 bytes are then rejected, as nearly all such were. |
| Debezium's `timestamptz` before the year 1 or after 9999 stopped a source. | ISO 8601 gives those a sign, and has a year 0. | An event's year is rewritten for `COPY`. |
| Debezium's `time` without a schema stopped a source, with an error of syntax. | It is a number. | It still stops, and the error names the settings that help. |

**Failed attempt.** Tombstones of any length were first rejected after a key in binary, also the text `123`. An independent test, run by a model, found that.

**Other ways.** The source's `time_unit` cannot serve for a time of day. Debezium chooses the unit for each column, and 36000000 is 10:00 or 00:00:36.

**Cost.** One byte with each offset. A tombstone before any row of its partition is still taken for text.

**Test.** `a_key_in_binary_is_not_taken_for_its_digits` (`tests/kafka/formats.rs`), `avros_bytes_are_no_number_and_a_nested_uuid_is_one` and `debeziums_years_are_those_of_iso_8601` (`ingest/src/records/tests/crossed.rs`) were seen to fail without the fixes. `a_time_of_day_without_a_schema_is_refused_with_its_remedy` checks the words.
