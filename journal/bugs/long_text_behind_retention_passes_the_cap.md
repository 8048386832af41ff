# Readers of a view with a retention copy a long text past the memory cap (open)

**Found by** an independent test of the fixes for views, run by a model. The last release has the bug too.

**How it shows.** 100 views keep the text of a view with a retention, and one row of 1 MB arrives. A node with `--memory 256MiB` peaks at 818 MiB. Without the retention the views are suspended, and it peaks at 154 MiB.
[A join of two streams](long_text_behind_join_passes_the_cap.md) before the views has the same effect.

**Cause.** [The trial that counts copies](long_value_kills_nodes_for_good.md) follows no row through an operator, and one of those ends a retention. Nor does it follow them from a view to a reader in the same cohort.

**Tried, and undone.** The trial followed rows through both, and the peak fell to 178 MiB. Rows then waited at the entrance of the readers' cohort, where they could expire before they were noted as history.
An epoch's record listed that queue, so that a `TRUNCATE` took it for history. An independent test of the fix, run by a model, still found three new bugs:

- A block's `TRUNCATE` of another table [lost a row](blocks_truncate_loses_row_at_entrance.md) that began to wait after the statement, and expired before the `COMMIT`.
- Replacing a reader's other source `WITH (forget_expired)` [lost such a row too](forgetful_replacement_loses_row_at_entrance.md).
- [Long texts crawled through the entrance](long_texts_crawl_through_entrance.md), where the readers had been current at once.

Two silent losses are worse than the old bug. Another try should mend the crawl first, and count the listed queues wherever a fill starts.

**Test.** [The script](../../scripts/bugs/open/long_text_behind_retention_passes_the_cap.py) is an expected failure.
