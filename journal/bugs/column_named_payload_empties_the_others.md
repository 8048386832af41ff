# A column named `payload` emptied the others

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Kafka Connect's whole payload went into that column, and the others got NULL.

**Cause.** The name alone turned unwrapping off.

**Fix.** A record is unwrapped if its schema is Connect's and its payload has fields for that column and another.

**Other ways.** Always unwrapping would empty the tables that keep whole payloads on purpose.

**Cost.** Such a table's records are parsed twice.

**Test.** `a_field_fills_the_closest_column_or_is_refused` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
