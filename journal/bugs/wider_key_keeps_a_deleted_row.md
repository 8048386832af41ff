# A table with a wider key kept a deleted row

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The deletion had 0 for `site`, and removed nothing.

**Cause.** The connector 3.2.0 was seen to give unlogged columns zero, the empty text, false, 1970, or their default at the origin.

**Fix.** A delete with one of the first four, or with the default that its schema names, in a column that the record's key lacks, or an update without its old row, reads its row back. If there is none, the table is searched for rows with the record's own key, once for each write. Without any, the event is a repeat or older than the source, and passes. Otherwise the source stops.

**Failed attempts.** At first such an event had to find its row, which [stopped at a repeated delete](sound_records_stop_a_source.md) whose key had a true zero. Then every delete was doubted, so as to catch any default. That [stopped ordinary repeats](sound_events_stop_a_source_after_the_search_for_kin.md), and was undone.

**Other ways.** Deleting the row that is found would be wrong where the topic's key is not the origin's, or several origins share a table. Stopping at every delete without a row would stop sound sources whenever Debezium repeats events.

**Cost.** A write has at most 2,048 such deletes, and waits for an epoch. One that finds no row reads the whole table. A repeated delete stops the source if another row has its record's key: an event with a default in place of the key has the same bytes.

**What 0.4.0 left.** Without schemas, a column with another constant default is still missed. The script shows that. No rule can mend it: its two events are byte for byte those of a sound origin with the key `(id, site)`, whose topic is keyed by `id`, and which deletes a row from before the source's start. There the other row must stay, and the source go on.

**Test.** `an_event_for_a_wider_key_passes_unless_another_row_has_the_origins_key` and `an_event_that_lacks_the_old_values_of_a_wider_key_stops_the_source_if_they_matter` (`tests/kafka/events.rs`). The first was seen to fail without the search. `a_delete_with_its_schemas_default_in_a_wider_key_must_find_its_row`, and `a_schema_tells_which_part_of_a_deleted_key_may_not_have_been_logged` (`ingest/src/records/tests/crossed.rs`), were seen to fail without the defaults.

**Closed.** [A source now declares what its events are](../declared-events.md). An update or delete stops it unless the table's key is a part of the origin's, or whole rows are declared. The test is `an_event_that_may_not_tell_its_rows_key_stops_the_source` (`tests/kafka/declarations.rs`).
