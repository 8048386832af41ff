# A repeat failed in its query

**Found by** the author of [an earlier fix](repeat_is_refused_for_its_own_rows.md), a model, as what that left open.

**How it showed.** `SET write_id = 'p:1'; SELECT 10 / n FROM stock; UPDATE stock SET n = 0` got `22012` when it was sent again, which says that it was not saved.

**Cause.** Only writes and definitions looked their name up after an error.

**Fix.** [Queries do too](../one-commit.md#errors-in-a-repeat). Within a text such a query has no result, and the repeat succeeds. A client that waits for the result gets `55000`, which says that the name is saved.

**Test.** `stock:1` in `write_names.slt`, and `a_repeats_query_that_was_described_is_not_passed_over`.
