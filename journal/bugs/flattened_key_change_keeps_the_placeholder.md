# A flattened change of a key kept the placeholder

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** After the origin changed a row's key, the row had `__debezium_unavailable_value` for its long value, and the source said `running`.

**Cause.** Debezium sends a delete and a create, which lacks the value. A flattened record without an earlier row [is saved as it was sent](flattened_debezium_delete_keeps_its_row.md).

**Fix.** Debezium gives that create the header `__debezium.oldkey`. Such a record stops the source if it has the placeholder and finds no row, as it does with an envelope. A row that is inserted by hand then keeps its value. Without one, `ACCEPT` saves the record as it was sent, so neither the row nor its later updates are lost. A table of history, whose key the record's does not have, never stops.

| other way | why not |
|---|---|
| Take the value from the old row | Its delete comes first, and may be in another partition. |
| Stop at every placeholder without a row | With `start = 'latest'`, each old row would stop the source. |
| Reject the record | Tried and undone: it lost the row and its later updates. |

**What 0.4.0 left.** Without that header, a create looks like the update of a row from before the source's start. Both get the placeholder, and the topic may never have had the value: `scripts/bugs/open/flattened_key_change_keeps_the_placeholder.py`.

A change of the key to that of a row which a column marks as deleted takes that row's value, which is NULL. That was seen once. Such a row looks like one that was inserted by hand after the stop.

**Cost.** Such a source ran on in 0.3.0, and now waits for an operator.

**Test.** `a_flattened_change_of_a_key_that_lacks_a_long_value_stops_the_source` (`tests/kafka/events.rs`). It was seen to fail with the header ignored. Its records are made up. The header's name is from Debezium's code, and no real Debezium was run.

**Closed.** [A source now declares what its events are](../declared-events.md). A placeholder without a row always stops it. The test keeps its name, and sends no header.
