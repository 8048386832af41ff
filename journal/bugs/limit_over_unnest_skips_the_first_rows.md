# `LIMIT` over `unnest` of a long series skipped the first rows

**Found by.** An independent test, run by a model.

**How it showed.** It gave rows from the middle of 1.5 million.

**Cause.** So long a series is not sorted, and threads shared its batches.

**Fix.** Such a plan runs on one thread.

**Cost.** That thread's speed.

**Test.** `query_small_answers.slt`. It was written with the fix, and only the script was seen to fail without it.
