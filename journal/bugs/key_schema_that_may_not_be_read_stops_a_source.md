# A key's schema that might not be read stopped a source of flattened events

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** An Avro source whose values had `__deleted` failed if the registry refused it the keys' schema, even if a column took that field. 0.3.0 runs. And 3,006 keys that were binary `long`s caused about 2,950 requests, as their bytes looked like ids.

**Cause.** [To spare a reject](rewritten_delete_removes_another_row.md), the key's schema was fetched for every record with that field, or with a changed key.

**Fix.** It is no longer fetched for `__deleted`. For a changed key it is fetched only if the value has Debezium's placeholder, where it decides whether a long value would be lost.

**Other way.** To go on after a refusal would still flood the registry, and let a passing fault decide what is saved.

**Cost.** [A sound rewritten delete with 0 in its key is rejected](rewritten_delete_of_channel_0_is_rejected.md) in Avro too. The test no longer demands that delete, and that bug's script does.

**What is left.** [Events with an envelope](key_schema_stops_a_source_of_change_events.md) still need their keys' schema.

**Test.** `the_schema_of_a_flattened_events_key_is_fetched_only_for_a_moved_placeholder` (`tests/kafka/events.rs`). It was seen to fail without the fix.
