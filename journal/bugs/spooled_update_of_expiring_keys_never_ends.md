# A spooled UPDATE of expiring keys never ended

**Found by.** An independent test of storage, run by a model.

**How it showed.** On an idle cluster it was run again until its timeout.

**Cause.** A row that expired before a spool's commit did not count as a conflict, so the table's clock was never held.

**Fix.** The commit notes every conflict in one place. After a spool it waits for the clock to run again, and then asks for the hold.

**Failed attempt.** Counting the conflict alone gave `40001` after 30 s. A hold begins only while the clock runs, and the failed spool had just stopped it.

**Cost.** A few epochs after each such conflict.

**Test.** `a_spooled_update_ends_though_its_rows_keep_expiring`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
