# A source skipped records after a part of Kafka was restored

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The topic went back while the groups stayed, and the same last record came again. Two new records before it were never read.

**Cause.** [The mark and the last record](source_skips_a_restored_log.md) were all that it compared.

**Fix.** Such a restore has lost the whole leader epoch, or else the epoch's end shows it. So a place also keeps a digest of the first 100 offsets that were read in its epoch.

**Other ways.** Only reading the whole epoch again at each connection would close it.

**Cost.** A field of format 5, and reading those records at each new connection. **This narrows the case and does not close it:** a log that differs only between those and the last record, or is compacted, still looks whole.

**Test.** `a_restore_that_leaves_the_marks_and_the_last_record_is_an_error` (`tests/kafka/snapshots.rs`).
