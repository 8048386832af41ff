# Debezium's repeated events stopped a source

**Found by** an independent test of sources, run by a model.

**How it showed.** A row with a long value was updated and deleted, and both events came again. The repeated update had the placeholder and found no row, so the source stopped until `ACCEPT`. Nothing was lost.

**Cause.** By itself, that update looks like one of a row from before the source's start, whose value is truly missing.

**Fix.** Before it stops, the reader searches the partition backwards for an update with the same key and `source.lsn`, no earlier than the source's start. If there is one, the event has had its effect, and is passed. One search settles all the repeats of a fetch whose originals it meets.

| other way | why not |
|---|---|
| Pass the update if a delete follows | The delete may not have been sent yet. |
| Pass events up to the partition's highest `source.lsn` | PostgreSQL's positions do not rise across transactions that overlap, so sound events would be dropped. |
| Remember deleted keys | They would have to be saved with the offsets, without bound. |

**Cost.** A true stop comes after reading up to a million offsets again. A repeat whose original is further back, or has been compacted, still stops the source. Each fetch of a long replay searches anew: 60,000 repeated updates of about 400 bytes, each 120,000 offsets after its original, took 60 s and 108 s, where the partition's first 180,000 events had taken under 20 s (two runs on a busy machine). The table was right.

**Test.** `tests/kafka/repeats.rs`. `a_table_equals_its_origin_whichever_events_come_again` was seen to fail without the fix.
