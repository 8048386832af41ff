# A registry that was behind had sound records rejected

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** It lacked a new schema for two seconds, and 90 of 100 records were rejected.

**Cause.** One denial was final.

**Fix.** A denied schema is asked for again for 30 s. A registry with no subjects at all counts as failed. A change event without its schema stops the source.

**Other ways.** Waiting for ever would let any record that begins with a zero byte stop a source. No answer of a registry tells the two cases apart.

**Cost.** A record with a made-up id delays its reader by 30 s. All records that Kafka had by then share that wait. A registry that is further behind still has records rejected.

**Test.** `avro_waits_for_a_registry_that_is_behind` (`tests/kafka/formats.rs`).
