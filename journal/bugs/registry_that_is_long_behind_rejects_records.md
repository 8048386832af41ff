# A registry that was long behind had records rejected

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** It denied a schema for 40 s, and a sound record was rejected.

**Cause.** [The wait](late_registry_rejects_sound_records.md) ended after 30 s.

**Fix.** For an id that a registry could well have given out, the source waits without end, and says so. `ACCEPT` rejects such records so far.

**Other ways.** A longer time only moves the limit. No answer tells a late schema from one that never was, so the default is what loses no row.

**Cost.** A record with a made-up id below a million holds up its reader until an `ACCEPT`.

**Test.** `avro_follows_new_schemas_and_waits_for_a_registry_that_is_away` (`tests/kafka/formats.rs`). It was seen to fail without the fix.
