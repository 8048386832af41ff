# `recover` doubled rows of a table that it did not name

**Found by** an independent test of the fixes to folders and recovery, run by a model.

**How it showed.** Transactions updated a stream and inserted into a keyed table, and their deletions in two regions were lost. The keyed table was [stuck](../recovery.md#what-it-cannot-do), by 80 MB of later rows. `recover` named only that one, and left the stream with 43 rows of 40 ids.

**Cause.** A write that had lost a part was let stand if *any* of its tables was stuck, since that table keeps its part in any case. Its other tables then kept the new rows without the deletions.

**Fix.** It stands only if *all* its tables are stuck. Otherwise it is taken back from those that are not. Naming all its tables was weighed, but leaves doubled rows that can be avoided.

**Cost.** Such a write's name is freed. If it is sent again, the stuck table, which is named, gets its part a second time.

**Test.** `a_broken_write_falls_unless_all_its_tables_are_stuck` (`recovery/sifting.rs`), seen to fail with the fix turned off.
