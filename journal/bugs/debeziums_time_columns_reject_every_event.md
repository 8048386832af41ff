# Debezium's `time`, `interval` and infinities could not be read

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Each such event failed, as did an Avro record with an unneeded `numeric(78,0)`.

**Cause.** Those types were unknown, and the Avro library converted every field.

**Fix.** They are known, and unneeded fields are only passed. The numbers come from a run of the connector 3.2.0 against PostgreSQL, whose events were then replayed. It has two numbers for each infinite date: one in a snapshot, and one from the log.

**Cost.** The connector itself turns a month into 730.5 hours. Its text for a `timestamptz` before the year 1 still stops the source.

**Test.** `a_value_is_what_copy_gives_for_its_text_however_it_comes` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
