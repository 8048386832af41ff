# A failed source read on, so its successor doubled records

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Kafka forgot the marks, and one node restarted. Created again at the listed offsets, the source gave 3,654 rows for 3,294 records.

**Cause.** Each reader failed alone, while one error marked the whole source as failed.

**Fix.** [The stop is in the catalog](../stopping-a-source.md), and regions refuse all later writes. `ACCEPT` now also goes on after a lost mark.

**Cost.** Two fields of format 5. A stop needs an `ALTER SOURCE`, even if its cause goes away.

**Test.** `one_readers_failure_stops_all_so_that_each_record_counts_once` (`tests/kafka/stops.rs`).
