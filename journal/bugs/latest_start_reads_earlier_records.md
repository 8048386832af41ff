# `start = 'latest'` read earlier records

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** 100 records behind an open transaction were read, though they were committed before the source.

**Cause.** It started at the last stable offset.

**Fix.** It still starts there, and leaves out all records before the log's end.

**Other ways.** Starting at the log's end would leave the place without a known last record, by which it tells a cut log.

**Cost.** A field of format 5. Of a transaction that is open at that moment, only the later records are read.

**Test.** `records_behind_an_open_transaction_are_lag_and_come_before_latest` (`tests/kafka/topics.rs`).
