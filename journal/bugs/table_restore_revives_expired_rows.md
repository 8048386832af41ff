# `restore --table` brought back expired rows

**Found by** an independent test of backups, run by a model.

**How it showed.** A row expired during a hold, and the retention was then made longer. The restored copy showed the row.

**Cause.** The backup has held rows, and the new table has no former retention to hide them by.

**Fix.** It leaves out the backup's tiers. Every row that a former retention ended is in one, and every row in one has expired.

**Cost.** None.

**Test.** `a_suspended_view_changes_no_answer_of_its_table` and its twin with a failing view (`tidemark/tests/keeping/expiry.rs`) take a hold, a longer retention, a new view and a migration in every order, and then restore in every way. They were written with the fix, and only the script was seen to fail.
