# A new view differed from its query during a hold

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** A view was created while an expired row was held and hidden. Another view then failed, and one statement got 1 from the view and 101 from its query.

**Cause.** Any failure showed held rows to every query.

**Fix.** [Ordinary statements see none of a stream's held rows](../hidden-rows.md). Nor do new views, which got them while a view failed.

**Cost.** Finding and correcting the bad row takes `SET read_held = on`. It takes effect when the upgrade finishes.

**Test.** `a_suspended_view_changes_no_answer_of_its_table` and its twin with a failing view (`tidemark/tests/keeping/expiry.rs`) take a hold, a longer retention, a new view and a migration in every order, and then restore in every way. They were written with the fix, and only the script was seen to fail.
