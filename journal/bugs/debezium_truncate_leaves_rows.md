# A source went on past Debezium's `TRUNCATE`

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The table kept all rows, with only a reject to show it.

**Cause.** A change event that failed was rejected like any bad record.

**Fix.** The source saves what came before such an event, and [stops](../stopping-a-source.md).

**Other ways.** Applying it was not built. The event has no order with other partitions, and the table may have other writers.

**Cost.** A bad value in an event now holds up the whole source until `ACCEPT`.

**Test.** `an_event_that_cannot_be_applied_stops_the_source_just_before_it` (`tests/kafka/events.rs`).
