# Asyncpg's repeat of a COPY raised a TypeError

**Found by.** An independent test of the fixes of commits, run by a model.

**How it showed.** It did so once the table was renamed.

**Cause.** [A fix](saved_writes_repeat_fails_for_good.md) put off the error of the driver's query for the columns, which was then described as having none.

**Fix.** Describing such a query gets `55000`, which says that the name is saved.

**Cost.** None.

**Test.** `a_repeat_neither_confirms_nor_describes_what_is_gone`.
The script showed the bug, which no release had. The test was not run without the fix.
