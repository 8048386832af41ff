# A row over its topic's limit holds its sink

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** After a row of 3 MB, no later change came.

**Cause.** The brokers refuse it.

**Fix.** **None is possible within the promise.** Epochs come whole and in order, and each row is one record. So a later epoch may come only after a record that Kafka does not take. The error now names the setting, and the sink goes on once that is raised.

**Other ways.** Leaving the row out gives consumers a wrong view. Cutting it into several records breaks every consumer.

**Test.** `a_row_over_the_topics_limit_waits_until_that_is_raised` (`tests/kafka/sinks.rs`) shows that nothing is lost.
