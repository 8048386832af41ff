# `recover` cannot sift writes without the versions that they read or replaced

**Found by** reading `recover`, by the model that wrote it. Another model reproduced both cases.

**How it showed.**

- If a survivor is behind by more than `epoch_history`, a keyed table keeps its part of lost transactions: 40 rows, beside 37 in the stream. The table is named.
- Updates that rest on nothing lost are taken back if their partition lost the version that they read: 7 of 60. They are counted, and can be sent again.

**Cause.** In the first, nothing has the rows that the lost writes replaced. In the second, the survivors are the same whether or not a lost write had changed the row first. To keep
the update would keep that write's effect, which would count twice once it is sent again.

**Failed attempt.** Sifting followed a key through all versions that its partition had. That did not help a partition which had missed the read too.

**Fix.** No update is taken back for what it read, and in both cases the table is [fenced](../recovery.md).

**Tests.** `writes_that_survive_whole_stay_in_order_and_their_tables_are_fenced` and, for a table that is stuck in another way,
`a_table_is_fenced_if_a_flush_leaves_it_with_part_of_a_write` (healing). Outwaiting the history takes a minute, and was run by a script.

**Not tried.** Both need something saved before the loss. The first needs history and unflushed writes to be kept for as long as any replica lags, which would let one dead node fill
the others. The second needs each update to log a hash of the row that it read.

## Why the first has no fix at the time of recovery

An `INSERT` into a keyed table replaces any row of its key. Take two pasts: in one, key 1 was absent before a lost write gave it a row, and in the other it had a
confirmed row. Once the history has gone, the survivors have the same rows in both, but the right outcome is no row in one and the old row in the other. Deleting the
rows that no surviving write explains would pass the script, and lose confirmed rows in the second past. Nor can the write be completed, for only the lost nodes had its stream's rows.

So only keeping more can help. [That is now done while no epoch commits](recover_after_a_wait_keeps_part_of_a_write.md), which is the usual state after such a loss, and costs little.
Holding the history while a node is down and epochs go on was weighed, and not built. Holds end after ten minutes and a busy region flushes by size, so it would pass the script and only move the limit.
