# A split batch was still saved twice

**Found by.** An independent test of the fixes of commits, run by a model.

**How it showed.** It was if its two tries raced, or each string had `SET LOCAL` or `FLUSH`.

**Cause.** [The guard](named_batch_of_psycopg2_is_saved_twice.md) refused only after a repeat, and ended at any other statement.

**Fix.** Whichever try finds the record is refused, and those two statements do not end the batch. A query between the writes still does.

**Cost.** None.

**Test.** `the_rest_of_a_batch_is_refused_after_its_first_write_was_a_repeat`. Only the script has the race.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
