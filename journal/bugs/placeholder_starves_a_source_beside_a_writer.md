# A source with placeholders starved beside a writer

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** A client updated one row ten times a second, and the source's backlog had placeholders for it. The source saved nothing, and said `running`. Nothing was lost.

**Cause.** A write that [reads rows back](flattened_debezium_delete_keeps_its_row.md) is rejected if one has changed since. A source [waited for others' turns](source_starves_updates.md), but never took one.

**Fix.** A reader follows the connections' rule. After two losses it takes a turn, until the lost records are saved. It then waits for an epoch, which has the writes that were under way, and only then reads the rows. The turn ends with the write's verdict, so none is held while Kafka is asked.

| other way | why not |
|---|---|
| Smaller retries | A write of the busy row alone can still lose every time. |
| Keep taking turns for the whole backlog | An `UPDATE` would wait for every reader at each of its tries, and could run out of time. Now a reader gets turns only after a rival has won. |

**Cost.** The table's other writers wait for that write. While the conflict lasts, each write of the source is lost once before it is saved. The first attempt counted anew for each write, and so lost each twice: 2.3 s for a write against 0.6 s, in a debug build on a busy machine.

**Test.** `a_source_and_clients_that_keep_changing_its_rows_all_go_on` (`tests/kafka/turns.rs`). It was seen to fail without the fix.
