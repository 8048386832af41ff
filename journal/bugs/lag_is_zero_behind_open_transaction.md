# The lag was 0 behind an open transaction

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** 1,000 committed records were not saved, at a lag of 0.

**Cause.** Lag was counted to the last stable offset.

**Fix.** It is counted to the log's end.

**Cost.** Records of an open transaction count as lag.

**Test.** `records_behind_an_open_transaction_are_lag_and_come_before_latest` (`tests/kafka/topics.rs`).
