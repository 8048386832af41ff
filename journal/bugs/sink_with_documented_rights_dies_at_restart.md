# A sink with the documented rights died at a restart

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** It failed for good with "partition 0 is silent".

**Cause.** It reads its last record, and the manual did not ask for that right.

**Fix.** A sink that may not read sends a reset, in a new epoch.

**Other ways.** Refusing it would break sinks that followed the manual.

**Cost.** Each reset waits for one more epoch.

**Test.** `a_sink_that_may_not_read_its_topic_goes_on_with_a_reset` (`tests/kafka/rights.rs`).
