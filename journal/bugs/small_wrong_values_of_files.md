# Four values changed on their way through files

**Found by.** An independent test that followed up earlier leads, run by a model.

**How it showed.** A U+FEFF at the start of the first value was lost. The float32 123456792 became 123456790 in a
`bigint`. A zoned time in seconds went into a `timestamp` by UTC, and in other units by its zone. Two columns of one
name were exported as one JSON key.

**Cause.** `COPY` took the character for a byte-order mark. A float's shortest text lacks its last digits. The Parquet
library forgets a writer's zone if the unit was changed. Nothing checked the names.

**Fix.** `load` sends a byte-order mark before such a value, widens floats for integer columns, and reads the zone from
the writer's own schema. `export` refuses such names for JSON.

**Wrong guesses.** Escaping the character, or giving every time its zone, would respell rows that were read rightly, and
their files would no longer be recognised as loaded.

**Test.** `an_export_loads_back_unchanged`, `each_other_type_of_parquet_loads_exactly_or_is_refused_by_name` and
`a_zoned_time_keeps_its_zone_where_its_writer_changed_its_unit` in `tidemark/tests/commands/files/identity.rs`.
