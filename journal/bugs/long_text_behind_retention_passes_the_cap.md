# The readers of a view with a retention copied a long text past the memory cap

**Found by** an independent test of views, run by a model.

**How it showed.** A hundred views kept `max(body || n)` of a view with a retention. One row of 1 MB took a node with `--memory 256MiB` to 818 MiB.

**Cause.** [The trial that counts copies](long_value_kills_nodes_for_good.md) followed no row through an operator, and one of those ends a retention. Nor did it follow them from a view to a reader in the same cohort.

**Fix.** It follows rows through both, and counts no copy for them. Rows can now wait at the entrance of such a reader's cohort, so a merge waits while all its readers of that view have a backlog.

**Wrong turn.** That alone let another table's `TRUNCATE` discard a row that had expired at the entrance, as a script showed. An epoch's record now lists that queue, and the statement takes it for history.

**What is left.** [Joins still hide the copies](long_text_behind_join_passes_the_cap.md) that follow them. From reading, a row that begins to wait, and expires, between a `TRUNCATE` and its fill [may be lost](fill_loses_backlogs_expired_rows.md).

**Cost.** A long text that has already expired is counted too.

**Tests.** `a_long_value_waits_for_memory_though_it_passes_a_retention_and_expires_meanwhile` in `views`, `a_long_text_that_waits_to_enter_its_readers_outlasts_the_truncation_of_another_table` in `keeping`,
and `a_merge_waits_while_rows_may_be_at_the_entrance_of_a_readers_cohort` in `meta`.
