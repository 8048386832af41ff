# A sink took back a row that it had never sent

**Found by** an independent test of Kafka, run by a model.

**How it showed.** Two keyed tables had gained the same column with different defaults, and the second took the first one's name. The topic no longer added up to the table.

**Cause.** The sink went on from one to the other because their columns were equal, and showed the old table's rows with the new one's default.

**Fix.** It goes on only if a stored row means the same in both (`Relation::shows_rows_like`), and otherwise sends a reset.

**Cost.** Such a swap resets the topic.

**Test.** `a_sink_follows_its_name_to_a_table_whose_older_rows_have_another_default` (`tidemark/tests/kafka/sinks.rs`). It was written with the fix, and only the script was seen to fail.
