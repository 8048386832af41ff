# A repeat whose error was excused skipped the check for a table that was made again

**Found by** an independent test of [the fix to repeats of `COPY`](repeat_fails_after_add_column.md), run by a model. That fix opened the hole to `COPY`; `INSERT` has it in the last release too.

**How it showed.** A named block wrote to two tables. Its first statement would now fail, and the second table had been dropped and made again.
The block succeeded as a repeat, and the new table stayed empty. The manual promises `55000`.

**Cause.** The name was looked up when the statement failed, with only the tables written so far.

**Fix.** The commit looks it up again, with all of them. The first version left out transactions that have definitions waiting, and an independent test of it, run by a model,
showed the bug with a `CREATE TABLE` and a `GRANT`. Now only the transaction's own new tables are left out, as the cluster does not know them.
A repeat that itself makes the dropped table again is [still open](repeat_skips_table_that_it_would_make.md).

**Cost.** One more round trip for a repeat that had an error.

**Test.** The `excused` cases of `write_names.slt`. They were not run without the fix; the finder's script shows the same statements failing there.
