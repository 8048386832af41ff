# `recover` brings back a row that a surviving transaction deletes

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** Two transactions in turn delete one row, so the second finds none. `recover` takes back the first, which only the lost nodes had logged. The second's other write stays, and the row is there again.

**Cause.** A write logs the rows that it changes, and not the conditions by which it looked for them. So the second transaction logs the same as one that
deletes a key which never existed. That one rests on nothing lost, and must stay. The same goes for an `UPDATE` that misses a row, and for a `DELETE` that finds only some.

**Not fixed.** Nothing that survives tells the two apart, so no change to `recover` alone can. A `DELETE` adds a part to its write only for rows that it finds (`gateway/src/connection/write.rs`),
so the script's second transaction is logged as its `INSERT` alone would be. Two changes to what is logged were weighed, and neither was built.

- Logging the table and epoch that each such statement read. Every `UPDATE` and `DELETE` would then fall if a lost write had touched any row of its table. That is
  [the loss of confirmed writes](recover_undoes_writes_of_healthy_regions.md) which sifting was made to end, and is worse.
- Logging each statement's condition, to try it on the rows that return. A condition can read other tables and views at an epoch that is lost. Keys alone would pass the script, and leave every other condition.

**Test.** [The script](../../scripts/bugs/open/recover_revives_row_deleted_twice.py) is an expected failure.
