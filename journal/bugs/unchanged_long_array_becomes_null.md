# An unchanged long array became NULL

**Found by** an independent test of sources, run by a model.

**How it showed.** An update of another column emptied an array of an enum, one of several that the origin had, or one that the table kept in a smaller type or as `jsonb`.

**Cause.** [The check](debeziums_unchanged_value_is_overwritten.md) went by the table's types and the size of the table's row.

**Fix.** It goes by the event. PostgreSQL moves the longest value first, so it moves an array only if that and the other fields, none counted as longer, come near 2 kB. Each element counts at least eight bytes.

A `text` column is checked too, if the event's schema says that its field is an array, or the source has read an array for it. That is saved with the offsets.

**Other ways.** To read the row back at every NULL for a text would hold ordinary sources to 2,048 updates an epoch. And a text may only look like an array.

**What 0.4.0 left.** Without schemas, an array in `text` that another source or 0.3.0 has saved is not known for one, until an event has an array for that column. [Flattened events](flattened_debezium_delete_keeps_its_row.md) are not checked: they are plain records, in which NULL must be taken as sent.

**Cost.** A true NULL for a long `text[]`, or a long array in `jsonb`, stops a source too. Each update without its old row that has NULL for an array or a document reads its row back. Eight bytes with each offset.

**Test.** `null_stops_a_source_for_any_array_that_its_origin_may_have_moved` and `a_source_remembers_which_texts_are_arrays_at_its_origin` (`tests/kafka/events.rs`), and `a_schema_tells_which_null_for_a_text_may_be_an_array` (`ingest/src/records/tests/crossed.rs`). All were seen to fail without the fix.

**Closed.** [A source now declares what its events are](../declared-events.md). Every event has a schema, which tells what is an array, and flattened ones are checked too. The test is `null_for_a_long_array_stops_a_flattened_source_unless_whole_rows_are_logged` (`tests/kafka/events.rs`).
