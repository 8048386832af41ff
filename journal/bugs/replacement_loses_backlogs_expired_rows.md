# A replacement lost the rows that had expired in a backlog

**Found by** an independent test of the core, run by a model.

**How it showed.** A row came in time to a suspended view with a retention, and expired while it waited. The view was replaced, and its reader never got the row.

**Cause.** The meta group knows only the times of the rows that a reader was given. So it found no history, and filled the reader again.

**Fix.** For a replacement, a reader of a view with a retention counts as having history while it has a backlog. It is then kept, and the replacement waits until it has
caught up. If it is suspended, or is itself the view to replace, the statement gets `55000`. Reporting the least time in each backlog was not tried: a price has none.

[Other fills](fill_loses_backlogs_expired_rows.md) were mended later.

**Cost.** Such a replacement needs `RESUME` or `forget_expired` even if no waiting row has expired.

**Test.** `a_replacement_discards_no_backlog_that_may_hold_a_readers_history` in `meta`, which was seen to fail.
