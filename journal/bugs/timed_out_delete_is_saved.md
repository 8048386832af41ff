# A DELETE that timed out was saved

**Found by.** An independent test of writes, run by a model.

**How it showed.** 38 of 54 that got `57014` had deleted their rows.

**Cause.** The cluster is asked for a notice after the commit, and nothing recorded the commit.

**Fix.** [One stage](../one-door.md) of the transaction chooses each error's code.

**Cost.** None.

**Test.** `a_write_that_is_cancelled_at_any_moment_is_not_denied_if_it_is_saved`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
