# A delete removes another row if no column has the origin's key

**Found by** a model that looked for [a mistake with rewritten deletes](rewritten_delete_removes_another_row.md) elsewhere. 0.3.0 has it too.

**How it shows.** The table is keyed by a column that the origin does not log, and has none for the origin's key. A change event's delete has 0 there. It removes the row 0, if there is one, and keeps its own. The source says `running`.

**Cause.** [The search for kin](other_key_than_the_origins_misapplies_events.md) needs a column with the record's key.

**Not fixed in 0.4.0.** Under `REPLICA IDENTITY FULL` the same bytes are a sound delete of the row 0, and the table has nothing to tell them apart. To stop at each such delete would stop that sound source too, and `ACCEPT` would only reject the event. That was not tried.

**Closed.** [A source now declares what its events are](../declared-events.md). An update or delete stops it unless the table's key is a part of the origin's, or whole rows are declared. The test is `an_event_that_may_not_tell_its_rows_key_stops_the_source` (`tests/kafka/declarations.rs`).
