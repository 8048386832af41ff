# A rewritten delete with 0 in its key is rejected

**Found by** an independent test of the fixes to sources, run by a model.

**How it shows.** A sound delete with `__deleted` goes to the rejects, and its row stays, if a column of the key has zero or the like. 0.3.0 follows no such deletes.

**Cause.** [Such a value is doubted](rewritten_delete_removes_another_row.md) unless the record's key names its column. Beside an Avro value, a key in JSON is not read, and the schema of one in Avro is not fetched. A printed key names nothing if it has a field that the row lacks, as Debezium's router adds.

**Failed attempt.** To fetch the schemas of all such records' keys [stopped sound sources](key_schema_that_may_not_be_read_stops_a_source.md), and was undone.

**Not fixed in 0.4.0.** The decoder would have to ask for a key's schema when it meets such a delete. That was not tried, nor were the other two forms.

**Closed.** [A source now declares what its events are](../declared-events.md). No value is doubted any more. The test is `the_schema_of_an_avro_key_is_needed_only_if_no_key_is_declared` (`tests/kafka/declarations.rs`).
