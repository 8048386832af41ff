# A resumed view failed for good

**Found by.** An independent test of the lives of views, run by a model.

**How it showed.** A row with a zero arrived expired while a view over a join was suspended. After `RESUME` the view divided
by it. The table hid the row, so `DELETE` found nothing, and only giving up the view's history mended it.

**Cause.** A stream's retention was held only once a view had failed. A view that had not taken its rows counted as sound.

**Fix.** A stream keeps its expired rows until all its views have taken them without error, and shows them while one fails. A hold starts in the epoch in which a view
is suspended or falls behind, and with the first attempt of a fill.

**A wrong choice.** At first a hold always showed its rows, since a view that was created without them would later take their
deletion. That [was a bug of its own](suspension_shows_expired_rows.md).

**What the fix broke at first.** `RESUME` returned one epoch before the hold ended, so the next query still saw an expired row. It was made to wait
for that epoch, until held rows were hidden. A correction also conflicted with each start or end of a hold. Now only one that takes an expired row does.
A suspended view first held its streams only if it had a backlog. That depends on its plan, so neither users nor the model of views' lives could
tell what a table would show. That model was changed to expect held rows, which hid the new bug, and has been changed back.

**Cost.** While a view is behind, suspended, or being filled, its streams free
no disk until `epoch_history` after that, and move no strays meanwhile. `tidemark status` says so.

**Still open.** A view that *reads* one with a retention gets no such hold on that one while it is behind, since it would then count
late changes in silence. If it fails on a row that expired in its backlog, only `forget_expired` mends it.

**Tests.** `a_stream_is_held_from_the_epoch_in_which_a_view_leaves_rows_untaken`, `view_holds.slt`,
`a_hold_that_ends_fails_only_a_correction_that_takes_an_expired_row` and `status_says_whose_rows_do_not_expire_and_why`.
