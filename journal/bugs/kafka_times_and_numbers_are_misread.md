# Times and numbers from Kafka were misread

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Debezium's times without a zone ignored `time_zone`, as did all after its `RESET`. Avro swapped two types of one short name, read 12300 as 123, and took branch 7 of a union of two.

**Cause.** Each format converted for itself. The Avro library ignored a negative scale, and took any branch but 0 for the value.

**Fix.** Both formats go through [one function](../reading-records.md), which knows local times from instants. Names are resolved in their namespaces. `RESET` takes the zone of its session.

**Cost.** A new source outside UTC saves other instants for such times than 0.3.0 did. `time_zone = 'UTC'` keeps the old ones.

**Test.** `a_value_is_what_copy_gives_for_its_text_however_it_comes` (`ingest/src/records/tests/crossed.rs`). Its neighbours have the names and the branch. Only the finder's script was seen to fail without the fix.
