# Rows that expired during a block were in neither table nor view

**Found by.** An independent test of the fixes to clocks and damage, run by a model.

**How it showed.** One block created a stream with a retention of a day and a rollup of it joined with an older table,
and loaded the last day. It committed 4 s later, with no warning. The rollup had 90 of the 100 rows, and the table hid the rest.

**Cause.** [An earlier fix](block_loses_backfilled_rows.md) refused such a block only if rows had expired at the
`INSERT`. The view's fill left out what had expired when it began, which is after the commit.

**Fix.** The meta group notes, in the step that commits the block, the time and where the logs end before its write.
That is the view's start. Its streams are held from then on, and its fill goes without only the rows that had been
saved, and had expired, by then. So the block's own rows count by their place in the log, and no clock judges them. A
fill that starts over has the same start. The refusal is gone.

A view that is created while the block's view waits is filled apart from it, or it would get the same expired rows.

**Not taken.** Judging again at `COMMIT`: the fill can begin any time later. Using the stream's hold as the start: it
may be older, and the view would get rows that its table had long hidden.

**Cost.** The catalog has a new field, and the hold begins one epoch sooner. A view that is replaced or filled again in
the same fill shares the block's start, and so may keep rows that expired between the commit and the fill.

**Test.** `a_blocks_view_starts_at_the_commit_however_late_and_often_its_fill_begins`, and `view_blocks.slt`.
