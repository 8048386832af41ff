# A table with a wider key kept deleted rows

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** An update changed a column of the table's key that was not in the origin's. The old row stayed for good.

**Cause.** An update's `before` was never read.

**Fix.** If its key differs from that of `after`, that row is removed in the same write.

**Other ways.** Stopping at every update without a `before` would break tables whose added key column never changes.

**Cost.** Each update's `before` is parsed. Without `REPLICA IDENTITY FULL` the event lacks the old key, and the row still stays.

**Test.** `a_table_with_a_wider_key_equals_its_origin` (`tests/kafka/events.rs`).
