# Some sinks never delivered

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** One had a compacted topic, and one a row of 6 MB.

**Cause.** Such a topic refuses records without a key. The library refuses a record that is longer than its buffer, which was 4 MiB.

**Fix.** A compacted topic is refused. The writer itself bounds what is on its way, so the buffer may be large.

**Cost.** None that is known.

**Test.** `a_long_row_or_reset_is_allowed_and_a_compacted_topic_is_refused` (`tests/kafka/sinks.rs`).
