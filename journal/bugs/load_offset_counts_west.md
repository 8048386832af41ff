# --time-zone +01:00 meant an hour west

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** Times were loaded two hours late. Running the command again with the right zone said that the rows were there already.

**Cause.** The flag went to `SET TIME ZONE`, which reads an offset with a colon as POSIX does. A load was known by its spelling, which no zone changes.

**Fix.** An offset counts east. `UTC+1`, which people and POSIX read in opposite ways, is refused. Rows that are spelled as an earlier load's, with other values, are refused as read with other flags.

**Cost.** Whoever turned the sign around must turn it back. A load of format 2 has recorded no values, and is still skipped under any zone.

**Test.** `an_offset_counts_east_and_another_zone_is_another_reading` in `tidemark/tests/commands/files/doubts.rs`.
