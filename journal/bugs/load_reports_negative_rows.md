# `load` said "-2 rows loaded"

**Found by.** An independent test of fixes to files, run by a model. No release had it.

**How it showed.** A keyed file came again, and its expired rows repeated a key.

**Cause.** Those were subtracted twice: as expired, and as replaced.

**Fix.** If rows are left out as expired, the report counts the rows that were sent.

**Test.** `only_keyed_rows_that_were_loaded_may_have_expired` (`tidemark/tests/commands/files/repeats.rs`), which was not run without the fix.

**Cost.** That report does not say how many were replaced.
