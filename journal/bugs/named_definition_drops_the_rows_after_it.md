# A named definition dropped the rows after it

**Found by.** An independent test of the fixes of commits, run by a model.

**How it showed.** Rows under the name of an earlier `CREATE TABLE IF NOT EXISTS` were confirmed and dropped.

**Cause.** [A fix](named_definitions_run_twice.md) had definitions save the name itself.

**Fix.** They save a derived one.

**Cost.** Two look-ups for each such transaction.

**Test.** `rows_are_no_repeat_of_definitions_with_the_same_name`.
The script showed the bug, which no release had. The test was not run without the fix.
