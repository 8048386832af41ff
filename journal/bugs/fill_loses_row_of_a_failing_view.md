# A merge, a TRUNCATE or a replacement lost the row that a failing view owed its reader

**Found by** an independent test of the core, run by a model. It showed the merge, and suspected the others from reading.

**How it showed.** A view with a retention failed on one group, whose time then passed the retention. A merge filled the view and its reader again.
The error went without a correction, and the later `UPDATE` never reached the reader.

**Cause.** The reader had never been given that group, so it had no history. The fill counted retention from its own start, not from the clock that the failure had stopped.

**Fix.** A failure counts as history wherever a fill starts, [as a backlog does](fill_loses_backlogs_expired_rows.md). So a merge waits, a `TRUNCATE` of another table runs as a `DELETE`, and a replacement is refused.
Counting only the failing rows that have expired was not tried: a stored error has no time.

**Cost.** While such a view fails, replacing it or a reader needs `forget_expired`, even if no row has expired. So does a `TRUNCATE` of one of several tables that it reads.
An upgrade does not fill its readers again until it has healed. All of that was so already once a reader had history.

**Tests.** `a_group_that_fails_its_view_and_expires_outlasts_a_truncation_and_a_replacement` in `keeping`. In `meta`, `a_merge_waits_until_a_readers_source_has_healed`
and `a_reader_that_fails_is_replaced_unless_its_source_owes_it_a_row`.
