# A view's retention deleted a fresh row

**Found by.** An independent test of the lives of views, run by a model.

**How it showed.** A view with a retention had one row for each meter. About 100 of 2,000 meters that had just reported
again, after a long silence, were missing.

**Cause.** The sweep looked at the last epoch's entries, and deleted the expired ones by key. Where the time is not part of
the key, the same epoch could have put a fresh row there.

**Fix.** The sweep sees its epoch's edits. A fresh row that takes an expired one's key also retracts that one, which used
to stay in `row_count` for good.

**Cost.** Such a view reads each key that it changes.

**Test.** `a_key_that_gets_a_fresh_row_as_its_old_one_is_swept_keeps_it_and_counts_once`, which had 0 rows of 10.
