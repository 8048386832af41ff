# A merge, or another table's TRUNCATE, lost the rows that had expired in a backlog

**Found by.** The `TRUNCATE` was suspected from reading. An independent test of the core, run by a model, showed it and found the merge.

**How it showed.** A row came in time to a view with a retention, and expired in its backlog. The view's reader had no history yet, and was filled again: for a `TRUNCATE` of
another table that it read, or by a merge while the view caught up. It lacked the row for good.

**Cause.** A backlog [counted as history](replacement_loses_backlogs_expired_rows.md) only as a replacement was logged.

**Fix.** It counts wherever a fill starts, and in the choice of how to truncate. So the `TRUNCATE` runs as a `DELETE` and the merge waits. A replacement is refused if a backlog has begun
before its fill. A later backlog loses nothing, since the fill gets the same rows.

Only the backlog of the view with the retention counts here. Counting a reader's own would refuse truncations beside any suspended reader, whose history is known.

**What that left.** From reading, rows can also wait at the entrance of the reader's cohort, if the cohort cannot be planned. A `TRUNCATE` did not allow for those.
[One clock for a view](../view-clock.md) ends both cases: no row expires while any waits, so a fill gets them all. The fix above now serves only views that an upgrade found stopped,
and for those a `TRUNCATE` counts the entrance too.

**Cost.** While such a view is behind, a `TRUNCATE` is judged as if its readers had history, even if no row has expired. If the view reads the table and another, that means `55000`.

**Tests.** `a_row_that_expires_in_a_backlog_outlasts_the_truncation_of_another_table` in `keeping`. In `meta`, `another_tables_truncation_refills_no_reader_whose_source_is_behind`,
`a_merge_waits_until_a_readers_source_has_caught_up` and `a_replacement_discards_no_backlog_that_began_before_its_fill`.
