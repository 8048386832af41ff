# An overtaken text's TRUNCATE deleted the rows that followed it

**Found by** an independent test of definitions in texts, run by a model. No release has the bug.

**How it showed.** A text created a keyed table `IF NOT EXISTS`, added a column, truncated it and inserted rows. Another connection created the table first. The commit succeeded, and each row whose key the other had written was gone.

**Cause.** The `TRUNCATE` of a new table is only noted, and runs when the definitions are drafted again. An altered table's rows wait in one list, so the deletion came after the inserts.

**Fix.** When a new table's rows pass to its successor, they go behind what that one has already.

**Cost.** None.

**Test.** `an_overtaken_truncate_spares_the_rows_that_follow_it`.
