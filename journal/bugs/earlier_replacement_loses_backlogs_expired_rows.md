# A replacement that was logged before a backlog began lost the rows that expired in it

**Found by.** It was suspected from reading, and shown by an independent test of the core, run by a model.

**How it showed.** The replacement of a view with a retention waited for the fill of an unrelated `TRUNCATE`. Meanwhile the view fell behind, and a reading expired in its backlog. The reader lacked it for good.

**Cause.** A backlog counted as history as the statement was logged, but not as its fill started.

**Fix.** It counts [wherever a fill starts](fill_loses_backlogs_expired_rows.md), so that replacement gets `55000`. The finder's script holds since that fix.

**Test.** `a_replacement_discards_no_backlog_that_began_before_its_fill` in `meta`.
