# After RESUME, a reader counted a late row that followed a mended error

**Found by** an independent test of views and partitions, run by a model.

**How it showed.** A view with a retention and a reader was suspended with a backlog. A row arrived that would fail it, and was deleted after it had
expired. A late row followed some seconds later. After `RESUME` the reader had 101, and without the suspension 1.

**Cause.** A backlog is taken in steps that end where a row would expire. Changes that arrived expired end no step, since they are dropped anyway.
But they are not dropped while the view fails. So the correction and the late row were taken in one step, and both reached the reader.

**Fix.** While the view or a reader fails, each step ends at the next arrival. The step after the correction then drops late changes again.

**Cost.** For as long as it fails, such a view needs an epoch for each epoch in which its backlog got a change. After a long suspension its error
is served that much later.

The step in which the view begins to fail had [the opposite fault](failing_backlog_drops_late_change.md).

**Test.** `a_view_that_fails_and_heals_as_it_catches_up_drops_what_came_late_after_that` in `views`. A first version changed a price that had no time,
and passed without the fix: such changes are always steps of their own.
