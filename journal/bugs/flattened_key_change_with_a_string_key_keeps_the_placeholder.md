# A flattened change of a printed key kept the placeholder

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** The source saved the placeholder [in spite of the header](flattened_key_change_keeps_the_placeholder.md), if the record's key was `Struct{id=2}`, or a bare value that two fields had.

**Cause.** It stops only if the record's key has the table's, and neither key was seen to have any column.

**Fix.** The names in a printed key are read. That form escapes nothing, but the row has the same texts, which tell how many commas are their own. A key with a name that the row lacks still names nothing. A bare key has the table's if it is the value of its one column, as for a tombstone.

**Cost.** Events with an envelope and such a key are now [doubted as those with a JSON key are](wider_key_keeps_a_deleted_row.md), if the table's key is not the origin's.

**Test.** `a_flattened_change_of_a_key_stops_the_source_whatever_the_key_looks_like` (`tests/kafka/events.rs`). It was seen to fail without the fix.
