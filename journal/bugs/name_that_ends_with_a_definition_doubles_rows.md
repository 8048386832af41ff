# A name that ended with a definition doubled rows

**Found by.** An independent test of the fixes of commits, run by a model.

**How it showed.** After `BEGIN; SET write_id; CREATE TABLE; COMMIT`, an `INSERT` was saved without a name.

**Cause.** [A fix](named_definitions_run_twice.md) counted that block as having used the name.

**Fix.** The write is refused again, as after any block that saved no rows.

**Cost.** None.

**Test.** `rows_are_no_repeat_of_definitions_with_the_same_name`.
The script showed the bug, which no release had. The test was not run without the fix.
