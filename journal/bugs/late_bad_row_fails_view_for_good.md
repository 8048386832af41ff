# A late bad row failed a view for good

**Found by** an independent test of views and partitions, run by a model. Release 8ad98c4 has it too.

**How it showed.** A view with a retention had `sum(1000 / volts)` over a join. A reading older than the retention had `volts = 0`.
The view gave `22012`, and still did after the reading was deleted. A keyed table under `max(n), sum(1000 / n)` did the same.

**Cause.** A change to a frozen group is undone by copying its old version over its new one. `States::copy` expected an empty target, and left
the target's errors in place if the source had none. The error was counted for the view, but stored in no group, so nothing could take it back.

**Fix.** The copy replaces all of the target.

**Cost.** One more lookup in a map that is usually empty. A view that has already failed this way stays so, until it is replaced `WITH (forget_expired)`.

**Test.** `a_bad_row_that_comes_late_fails_no_view` in `views`.
