# Compaction looked like a cut log

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** With `LogAppendTime`, a source failed after a restart with "Kafka has lost records".

**Cause.** The library gives the producer's timestamp until a batch is rewritten, and then the broker's. The digest includes it.

**Fix.** In such a topic the offset, the leader epoch and the mark decide.

**Other ways.** A digest without the timestamp would not match those that are stored, nor those of 0.3.0.

**Cost.** Only the mark tells a restore there.

**Test.** `a_source_goes_on_when_its_last_record_expires_or_gets_another_timestamp` (`tests/kafka/snapshots.rs`).
