# A table with a wider key kept a deleted row

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The deletion had 0 for `site`, and removed nothing.

**Cause.** The connector 3.2.0 was seen to give unlogged columns zero, the empty text, false, 1970, or their default at the origin.

**Fix.** A deletion with one of the first four in a column that the record's key lacks must find its row, or the source stops.

**Other ways.** Stopping at every deletion that finds no row would stop sound sources whenever Debezium repeats events.

**Cost.** **A column with another constant default at the origin is still missed.** Only a schema names that default, and it is not read.

**Test.** `an_event_that_lacks_the_old_values_of_a_wider_key_stops_the_source_if_they_matter` (`tests/kafka/events.rs`). It was seen to fail without the fix.
