# A cancelled write with RETURNING was saved

**Found by.** An independent test of writes, run by a model.

**How it showed.** It got `57014` while its rows went out, though all were saved.

**Cause.** A lone write commits before its reply, so that it can be run again after a conflict. Nothing recorded that commit.

**Fix.** [One stage](../one-door.md) of the transaction chooses each error's code. The client gets `40003`, and is told that the transaction is committed.

**Cost.** None. PostgreSQL would roll back instead; here that takes a block.

**Test.** `an_error_after_the_commit_says_so`, and `a_write_that_is_cancelled_at_any_moment_is_not_denied_if_it_is_saved`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
