# A dead gateway's commit blocked a table's writers for 30 s

**Found by.** An earlier test of faults, run by a model. An independent test of transactions, also run by a model,
gave it a script.

**How it showed.** A node was killed while it committed a block that dropped a table and created it again. Writes to
that table waited for over 30 s.

**Cause.** They wait to see which table has the name, and only the transaction's deadline ended it.

**Fix.** A write or a `TRUNCATE` that has waited for a ready transaction for five seconds and about nine epochs aborts
it. A large write has more time, as before. An abort is safe at any moment, since the transaction's write is then
rejected.

**Not taken.** A shorter deadline: it would also abort slow commits that keep no one waiting.

**Cost.** A commit whose node is paused for that long, while another waits for it, gets `40001`.

**Test.** `a_ready_transaction_is_aborted_after_five_seconds_and_some_epochs_in_anothers_way`. It covers the rule, and
not the waiting, whose length only the script measures.
