# A saved write failed over Flight and HTTP

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** `INSERT ... RETURNING` got `53200` over HTTP, and `57014` over Flight, with its rows saved.

**Cause.** Nothing recorded the commit. Over Flight the rows are also fetched by a later call, when the transaction is gone.

**Fix.** [One stage](../one-door.md) of the transaction chooses each error's code. A Flight ticket says whether its call has committed, so that is known even after a reconnect or a refused token. A Flight text that fails after its own `COMMIT` gets `40003` too.

**Cost.** None.

**Test.** `an_error_after_the_commit_says_so`, and `a_write_that_is_cancelled_at_any_moment_is_not_denied_if_it_is_saved`. Only the script runs HTTP out of memory.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
