# A new sink waited for a dropped one's transaction

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** It sent nothing for 15 minutes.

**Cause.** The old one was dropped while its brokers were away, and had another transactional id.

**Fix.** A sink that finds a transaction open in its topic ends those of sinks that its cluster lacks.

**Other ways.** Refusing the drop would keep a sink whose brokers are gone for good.

**Cost.** Two clusters that send to one topic, against the manual, now abort each other's transactions.

**Test.** `a_sink_ends_a_dropped_ones_transaction_in_its_topic_and_no_other` (`tests/kafka/sinks.rs`). It was seen to fail without the fix.
