# Debezium's placeholder replaced long values

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** An update of another column left `{__debezium_unavailable_value}`, or its bytes as numbers, in an array.

**Cause.** Only whole texts were compared, after conversion. The connector has a form for each type (`UnchangedToastedPlaceholder`, read in the sources of 3.2.0).

**Fix.** Each form is recognized as it was sent, in JSON and Avro. The column then keeps its value, from an earlier record of the write or else from the table. Without such a row the source stops.

**Other ways.** Rejecting the event leaves the row's other columns stale. The first version stopped at it, which is right, but would stop most sources of a PostgreSQL with default settings.

**Cost.** Such an event is decoded alone, and its write waits for the one before and reads rows back. That request needs format 5; until then the event may be rejected. Not timed.

**Test.** `an_update_keeps_each_long_value_that_it_lacks` (`tests/kafka/events.rs`). Its events are made up. Those of the real connector, with and without schemas, were replayed once and gave the right rows.
That run also showed that it sends a plain NULL for a long `float8[]` or `smallint[]`, which no source can tell from a true one.
