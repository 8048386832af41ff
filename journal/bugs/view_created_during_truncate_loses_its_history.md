# A view that is created during another role's `TRUNCATE` loses its history

**Found by** reading the check of owners, by a model. A test then showed it.

A role with only the right to truncate committed `TRUNCATE ... WITH (forget_expired)`. A view that had been created since the statement went from 102 to 2.

**Cause.** Owners were checked only when the statement ran.

**Fix.** The commit checks them again.

**Test.** `a_view_that_is_created_before_a_truncation_commits_keeps_its_history`, which failed before the fix.

**Cost.** One more epoch for such a commit.
