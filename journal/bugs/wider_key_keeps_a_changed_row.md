# A table with a wider key kept a changed row

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** An update without `before` changed a column that only the table's key has. Both rows stayed.

**Cause.** Nothing compared the table's key with the origin's.

**Fix.** The record's key names the origin's. If the table's has more, such an update must find its row, or the source stops.

**Other ways.** Deleting by the origin's key would need a scan for each event.

**Cost.** Such updates are decoded one by one, and read back. One for a row that the source never saw stops it too. It needs format 5.

**Test.** `an_event_that_lacks_the_old_values_of_a_wider_key_stops_the_source_if_they_matter` (`tests/kafka/events.rs`). It was seen to fail without the fix.
