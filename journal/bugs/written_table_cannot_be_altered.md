# A transaction could not alter a table that it had written

**Found by.** An independent test of tools, run by a model.

**How it showed.** A migration that adds a column, fills it, and makes it `NOT NULL` or drops the old one got `0A000`.

**Cause.** Its rows were encoded for the table as it had been, and a new constraint was tested on the rows that it replaces.

**Fix.** An `ALTER` only adds positions, so the commit pads the earlier rows, as a read pads those that were saved before. It tests them against the last constraints, and leaves the rows that they replace out of the test. For streams, see [the next obstacle](dbt_incremental_cannot_gain_columns.md).

**Still refused.** An `ALTER` after rows were spooled, or one that sets options. A second correction of the table, which dbt sends after it has widened a column of a snapshot or of a model with a `unique_key`.

**Designed, and not built.** After an `UPDATE` of all its rows, a stream would be read as a new one is, from the rows that wait for the commit, and a second correction would edit those. That is not exact: nothing locks the table before the commit, so a row that another connection saves after the `UPDATE` would be missed by a `DELETE` that began later. It would also take a second read of the stored rows, places for rows that have none yet, and savepoints that undo edits. That is reading one's own writes, whose faults would lose rows, while today's refusal loses nothing.

**Cost.** Such a commit encodes its rows again. It gets `40001` where other definitions would be drafted again. Only the state at the commit must pass a constraint, so a block may add one and then mend the rows, which PostgreSQL refuses.

**Test.** `migrations.rs` crosses seven writes with eight alterations on both kinds of table, and compares a block with its statements one by one.
The script showed the bug. The test was written with the fix, and was not run without it.
