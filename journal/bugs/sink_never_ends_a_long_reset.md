# A long reset never ended

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** 24 MB over a slow link were aborted each minute, and sent again.

**Cause.** A reset is one transaction, with the library's timeout of 60 s.

**Fix.** The sink asks for 15 minutes, the brokers' default limit, and halves that until they agree.

**Other ways.** Several transactions would let a consumer see half an epoch for good.

**Cost.** A longer reset still fails. If a whole cluster dies in a transaction, that stays open for longer.

**Test.** `a_long_row_or_reset_is_allowed_and_a_compacted_topic_is_refused` (`tests/kafka/sinks.rs`). It checks only the timeout that the brokers have. The slow link was run once, with the script that found the bug.
