# Readers of a view with a retention copied a long text past the memory cap

**Found by** an independent test of the fixes for views, run by a model. The last release has the bug too.

**How it showed.** 100 views keep the text of a view with a retention, and one row of 1 MB arrives. A node with `--memory 256MiB` peaks at 818 MiB. Without the retention the views are suspended, and it peaks at 154 MiB.
[A join of two streams](long_text_behind_join_passes_the_cap.md) before the views has the same effect.

**Cause.** [The trial that counts copies](long_value_kills_nodes_for_good.md) follows no row through an operator, and one of those ends a retention. Nor does it follow them from a view to a reader in the same cohort.

**Tried, and undone.** The trial followed rows through both, and the peak fell to 178 MiB. Rows then waited at the entrance of the readers' cohort, where they could expire before they were noted as history.
An epoch's record listed that queue, so that a `TRUNCATE` took it for history. An independent test of the fix, run by a model, still found three new bugs:

- A block's `TRUNCATE` of another table [lost a row](blocks_truncate_loses_row_at_entrance.md) that began to wait after the statement, and expired before the `COMMIT`.
- Replacing a reader's other source `WITH (forget_expired)` [lost such a row too](forgetful_replacement_loses_row_at_entrance.md).
- [Long texts crawled through the entrance](long_texts_crawl_through_entrance.md), where the readers had been current at once.

Two silent losses are worse than the old bug.

**Fix.** Rows are counted again *after* each operator, and wait there in a queue of their own. By then they have passed the retention and are noted as history,
just as those that wait for any reader's expression. So no fill needs to know of that queue. The peak is now 184 MiB, and the readers are suspended.

An aggregate or a top had the same fault, with readers in its own cohort. It gets such a queue if over eight columns could keep its values.

**Cost.** One more task after each operator that gives text. A view that ends in that operator may wait, or be suspended, with its readers.

**Left.** The release before has no such queue, so only cohorts that format 5 has planned have it. An older one gets it when it is merged or filled again.

**Test.** `a_long_value_is_counted_again_after_whatever_makes_its_row` (views). It was not run without the fix. The tests of the two losses still pass.

**Open.** [A script](../../scripts/bugs/open/long_text_behind_retention_passes_the_cap.py) shows it for views of 0.3.0.
