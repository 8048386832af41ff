# An erased view was planned as an earlier release's

**Found by** a review of the upgrade's recall, run by a model. An independent test of views met it too.

**How it showed.** `DELETE` from a view got `53400`, and erased nothing, if the view joined through `LATERAL ... LIMIT 1` or had two series side by side. So did a view with a `LEFT JOIN` and a shorter retention than its stream, since the older plan frees no expired groups below a join. A `CREATE` in the same backfill then failed with it. A join to periods was erased from, and went on under the older plan.

**Cause.** An erasure makes the view again. It left out the versions of its sources, since those may have been altered, and a view without them is read by the rules of 0.2.0.

**Fix.** The new view gets the old one's versions once the checks have passed (`catalog/src/inheriting.rs`).

**Cost.** It takes effect when the upgrade finishes. A view that 0.3.0 has erased from keeps the older rules, under which its erasure succeeded.

**Test.** `an_erased_view_keeps_the_meaning_of_its_query` (`tidemark/tests/keeping/erasing.rs`), which fails without the fix. `a_customer_is_erased_while_others_are_written` has the `LEFT JOIN`, of which only the script was seen to fail.
