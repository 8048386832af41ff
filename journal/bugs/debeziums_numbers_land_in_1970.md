# Debezium's times landed in 1970

**Found by** a review of the code, done by a model.

**How it showed.** Without schemas, days were read by `time_unit` once a `date` had been widened. So were the milliseconds of a `timestamp(3)` beside microseconds.

**Cause.** The connector chooses a unit for each column, and the source has one.

**Fix.** A column that was a date still takes days. Any count of micro- or nanoseconds that gives an odd fraction of a second within a year of 1970 stops a new source.

**Other ways.** Stopping at all times near 1970 would stop at those that stand for "never".

**Cost.** A true time of that kind needs schemas. A count of milliseconds that is a multiple of a million still passes for microseconds.

**Test.** `an_event_without_a_schema_puts_no_time_into_1970_by_mistake` (`ingest/src/records/tests/crossed.rs`). It was not run without the fix.
