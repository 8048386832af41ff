# Replacing a deferred view spoiled its reader

**Found by.** An independent test of views, run by a model.

**How it showed.** Under a steady stream, `CREATE OR REPLACE` of a view left a reader with history at 291,446 where
its query gave 166,000, for good.

**Cause.** The reader was given the old view's *stored* rows as deletions. Through a mirror it had also had the
deferred rows, and in the epoch of the change the old view is no longer in the plan, so nothing added those in.

**Fix.** The old view is read with the last epoch's plan, which adds them. It is read beneath any mirror, since a view
that shares the vertex keeps its mirror, and the rows would count twice.

**Wrong guess.** A reading of the code proposed that neither view should defer during a replacement. That is not needed,
and ending a deferral was itself the trigger of [another bug](delete_while_view_on_deferred_view_is_created.md).

**Cost.** That one epoch combines the old view's deferred rows.

**Test.** `a_reader_loses_the_deferred_rows_of_the_old_view_and_gains_those_of_the_new_one_once`. Without the fix its
reader counted 80 groups of 41.
