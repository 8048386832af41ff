# An outdated view with history gives new rows the old values (partly open)

**Found by.** A reading of the docs' known limits, and then a run, both by a model.

**How it shows.** After an upgrade, a view whose query now has other values keeps its old graph if it or a reader has history. `system.views` names it.

**Cause.** Its history is inside the old graph's state, and nothing else has it.

**Fixed in two cases,** where the view itself has nothing to lose:

- Only its readers have history. They are now rewired, as under a doubted view. That needs the same types, and a layout of 2 or more: some casts of layout 1
  would take back other values than they gave.
- It has a retention, no longer than its stream's, and its time is the stream's or a bucket of it. All that expired rows gave it has then expired too.
  The review finds that by the rule that frees such rows, and notes it in the view.

Together they mend the usual chain of readings, minutes and days, if the minutes have changed and are few enough to exchange.

**Cost.** More views are filled again after an upgrade, and `UPDATE` and `DELETE` wait for that. A relation and a planner's report have a new field.

**Tests.** `a_doubted_or_changed_view_is_renewed_under_a_reader_that_keeps_its_history` (catalog), and
`a_changed_view_is_renewed_if_all_that_expired_rows_gave_it_has_expired_too` (views).

**Still open:** a view that shows its own history. `scripts/bugs/open/outdated_view_keeps_old_values.py` shows it. These designs were worked out on paper, and none was built:

| design | why not |
|---|---|
| Change the kernels in place | Each earlier row would be retracted with another value than it was added with. No column could change its type. |
| Choose the kernel by a row's position | A restore does not keep positions, and neither backlogs nor deferred rows have them. |
| Choose it by a row's time | Rows of the far future put the change off for good, and late rows get the old values. |
| Fill the new graph, and add the old groups less their unexpired rows | Extremes do not subtract, and their remains belong to the old cohort. Keys and accumulators must keep their types, which rules out the changed averages and quotients of 0.1.0. |
| Change only the last expressions | Stored errors, subscribers and readers all rest on the old ones. It mends no filter or argument. |
| Keep the old view for old buckets, under a union | It computes and stores everything twice for good, and mends no total. |
