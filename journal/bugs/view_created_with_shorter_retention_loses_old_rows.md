# A migration lost the rows that it had just rolled up

**Found by** an independent test of views, run by a model.

**How it showed.** One transaction created a daily view, and shortened the stream's retention to 30 days. Inside it the view had 365 days, and afterwards 30.

**Cause.** The commit had two moments. The old retention ended at the last epoch's time, and the view started at the attempt's, just after it.

**Fix.** A transaction that changes a retention starts its views, and holds their streams, at the moment when the old retention ends.

**Other ways and wrong guesses.** Ending the old retention at the attempt's time would leave it in force in the very epoch of the commit.

**Cost.** Until the upgrade finishes, a node of this release refuses such a transaction with `55000`. Rows that 0.3.0 lost are only in backups.

**Test.** `a_suspended_view_changes_no_answer_of_its_table` and its twin with a failing view (`tidemark/tests/keeping/expiry.rs`) take a hold, a longer retention, a new view and a migration in every order, and then restore in every way. They were written with the fix, and only the script was seen to fail.
