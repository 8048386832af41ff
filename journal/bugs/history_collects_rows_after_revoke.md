# A role read rows that were saved after its `REVOKE`

**Found by** an independent test of rights, run by a model.

**How it showed.** Its view with a retention went on feeding a second view. The role then replaced the first by a view of its own table, and read all 1,000 later rows in the second.

**Cause.** Rights are checked on a view's present sources, and a rewired reader keeps what the former ones gave it.

**Fix.** A view can leave a source under readers that keep their history only while it is readable itself. That is checked when the statement is logged, and again when the new view takes over. Otherwise it needs `forget_expired`.

**Other ways and wrong guesses.** Remembering former sources, and checking rights on them for ever, would close a view after an ordinary move to a new table.

**Cost.** It takes effect when the upgrade finishes. What 0.3.0 has let a role collect stays.

**Test.** `a_reader_keeps_no_history_of_a_table_that_its_source_leaves_after_a_revoke` (`tidemark/tests/keeping/lineage.rs`). It was written with the fix, and only the script was seen to fail.
