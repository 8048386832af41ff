# A spooled write of one column of a wide table passed the memory cap

**Found by** running the script of [an earlier bug](few_columns_of_wide_table_pass_the_cap.md) again.

**How it showed.** A write of 500,000 rows of one column in 1,600 took a node of `512MiB` to 687 MiB.

**Causes.**

- The columns that are left out share their NULLs, so one small batch stood for 6 GB. The spool encoded all of it, to about 200 MiB, before it sent a piece.
- Those rows become over 300 segments, each with an entry for every column. A full list of segments refuses writes, but a spool's segments are made after its commit.

**Fix.** A batch is taken in slices of about the memory for writes. A spool works out what its rows will add to the list, and gets `53200` once that alone passes the list's limit.
The script's `COPY` and ingest are now refused, at peaks of 112 and 161 MiB. A `COPY` of 110,000 such rows is saved, at 348 MiB.

**Not built.** Columns without values could count nothing towards a segment's size, and such a table would then hold far more rows. But scans and fills size their batches by the same stored figure.

**Left.** Each transaction is judged by itself, so one that finds the list nearly full can double it, and several at once can add more.

**Test.** `a_copy_whose_segments_could_not_be_listed_is_refused_within_the_cap`. Before the fix, its larger `COPY` took a node of `256MiB` to 436 MiB.
