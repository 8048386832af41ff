# A source skipped the records that `recover` had taken back

**Found by.** Reasoning about what a source does under `recover`.

**How it showed.** A column was added to a source's table, and lost with the meta group. `recover` erased the writes that had values for it, and fenced the table.
After `ACCEPT` the table had 60 of 100 records.

**Cause.** The rows went, and the offsets stayed.

**Fix.** A source's write goes with its offsets, as a client's goes with its name. A region has one offset for each partition, so the source's later writes to it go too,
and a halted region takes no more of them. The table needs no fence for this.

Keeping the rows without the lost column would be simpler, but would keep a part of a write.

If the table cannot be returned to the common epoch, [its source stops](source_goes_on_over_a_stuck_table.md).

**Test.** `records_that_a_recovery_takes_back_for_a_lost_column_are_read_again`.
