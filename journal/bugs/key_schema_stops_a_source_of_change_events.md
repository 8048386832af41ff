# A key's schema that may not be read stops a source of change events

**Found by** a model that looked for [a mistake with flattened events](key_schema_that_may_not_be_read_stops_a_source.md) elsewhere.

**How it shows.** An Avro source with Debezium's envelope is `failed` while the registry refuses it the keys' schema. 0.3.0 needs that only for tombstones.

**Cause.** The schema of every event's key is fetched, since [it shows the origin's key](other_key_than_the_origins_misapplies_events.md). By the code, keys that are binary `long`s are also asked for as ids.

**Not fixed in 0.4.0.** Without the key, a delete could remove another row unnoticed. To fetch it only for the events that it decides was not tried.

**Closed.** [A source now declares what its events are](../declared-events.md). With `origin_key` it fetches no schema of an event's key. The test is `the_schema_of_an_avro_key_is_needed_only_if_no_key_is_declared` (`tests/kafka/declarations.rs`).
