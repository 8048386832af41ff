# A view's first retention got `40001` for ever

**Found by** an independent test of [the fix of fills that count late changes](fill_counts_late_change.md), run by a model.

**How it showed.** `CREATE OR REPLACE` gave a retention to a view with a reader, over a table with a long past. Twenty tries of twenty were told to try again.

**Cause.** That fix gave a replacement up if a row of the reader's copy had expired. The served reader never got history, so each try decided the same.

**Fix.** A replacement fails only for the served reader's history, which the next try keeps.

**Cost.** During its fill, the copy may count a late change of a row that the served reader never had, as a new view does.

**Test.** `a_replacement_is_tried_again_only_if_a_served_reader_gets_history_meanwhile` (meta). Its second case had demanded the bug.
