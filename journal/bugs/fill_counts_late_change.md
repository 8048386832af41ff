# A merge or a replacement counted a late change

**Found by** an independent test of the core, run by a model.

**How it showed.** A reader's first row expired while it was filled again, and was then deleted. The reader rightly kept it, and lost it when the fill ended.

**Cause.** A fill counts retention from its start, for new changes too. Whether a reader had history was judged only then.

**Fix.** Each commit judges it again, for the served reader and its copy. If a row that either got from a view has expired, a merge is given up. A replacement gets `40001`,
but [only for the served reader's](first_retention_is_never_accepted.md).
Sent again, it keeps the reader's history. Dropping late changes within the fill was not tried: they reach the reader added up with the fill's own rows.

**What is left.** From reading, a fill for [some truncations](truncates_fill_counts_late_change.md), or for [a statement with `forget_expired`](forgetful_fill_counts_late_change.md), can still count such a change. So can a replacement, for rows that only the copy has.

**Cost.** Such a fill is wasted.

**Tests.** `a_merge_is_given_up_if_a_reader_gets_history_meanwhile` and `a_replacement_is_tried_again_only_if_a_served_reader_gets_history_meanwhile` in `meta`. Both were seen to fail.
