# A source's fetch outgrew the node's memory

**Found by** an independent test against Apache Kafka, run by a model, before any release.

**How it showed.** A topic of large records that compress well took a node past its limit.

**Cause.** A fetch was bounded by its compressed bytes and by a fixed number of records.

**Fix.** That number now follows the size of the records that were last read.

**Test.** `records_that_compress_well_fit_a_small_node` (`tests/kafka/topics.rs`).
