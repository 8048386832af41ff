# A sink sent NULL for an altered column

**Found by** an independent test against Apache Kafka, run by a model, before any release.

**How it showed.** After a keyed table's column was widened, or added with a default, its topic had NULL there for all earlier rows.

**Cause.** Sinks and `ALTER TABLE` were written side by side. The sink sent stored positions, without the values that those fall back to.

**Fix.** It computes the columns with the expressions that queries use.

**Test.** `an_altered_table_is_sent_as_queries_show_it` (`tests/kafka/sinks.rs`).
