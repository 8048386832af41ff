# A row vanished within a year's retention

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** A view failed, so its stream showed a row that was past its hour. The owner made the retention a year, and still saw the row. Correcting the view then made it vanish.

**Cause.** The row had expired under the hour, but queries showed it as if it had not.

**Fix.** [Ordinary statements see none of a stream's held rows](../hidden-rows.md). The row goes from sight when it passes the hour, and a longer retention brings no expired row back.

**Other ways and wrong guesses.** Ending the old retention at the start of the hold would keep the row. But views that were filled during the hold name the rows that they lack by a time, and would then be taken to have it.

**Cost.** Finding and correcting the bad row takes `SET read_held = on`. It takes effect when the upgrade finishes.

**Test.** `a_suspended_view_changes_no_answer_of_its_table` and its twin with a failing view (`tidemark/tests/keeping/expiry.rs`) take a hold, a longer retention, a new view and a migration in every order, and then restore in every way. They were written with the fix, and only the script was seen to fail.
