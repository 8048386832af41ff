# A rewritten Debezium delete stayed as a row of zeros

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** With `delete.tombstone.handling.mode=rewrite`, a deleted row stayed, with zeros and empty texts. The source said `running`.

**Cause.** That mode sends a delete as a row with `"__deleted": "true"`, and no tombstone. The field had no column, and was left out.

**Fix.** In a keyed table such a record removes its row, once format 5 is in force. A table with a column for `__deleted` or `__op` means to keep deletes as rows, and still does. If the table's key has a column that the record's lacks, and the record has what Debezium sends for a value that was not logged, it is rejected. So is a tombstone for such a table. At first that [missed some keys](rewritten_delete_removes_another_row.md).

**Other ways.** To search the table for the row, as [with an envelope](wider_key_keeps_a_deleted_row.md), would spare that reject. It was not built.

**Cost.** A table of history with neither column no longer gets a row for a delete.

**Test.** `a_rewritten_delete_removes_its_row_unless_a_column_can_mark_it` (`tests/kafka/events.rs`). It was seen to fail without the fix.
