# A named batch of psycopg2 was saved twice

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** `SET write_id` and an `executemany` of 30 rows, sent twice, gave 59.

**Cause.** With autocommit each row is a transaction, and the first uses the name up.

**Fix.** If an unnamed write of the same tables follows at once, [that is recorded](../one-door.md#names-that-are-set-apart) beside the name. After a repeat, such a write gets `55000` if it was recorded before.

**Cost.** One empty write for each such run. The name still covers only the first row, so a batch that was cut short is refused, and not finished.

**Test.** `the_rest_of_a_batch_is_refused_after_its_first_write_was_a_repeat`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
