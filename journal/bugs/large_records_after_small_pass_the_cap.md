# Large records after small ones passed the cap

**Found by** an independent test, run by a model.

**How it showed.** Records of 950 kB that compress well took a node past its memory.

**Cause.** A fetch was bounded by a count of records that [followed the earlier ones](source_fetch_outgrows_memory.md).

**Fix.** [The size of batches](../reading-records.md#bounding-a-fetch) is bounded too, and large ones are fetched a few at a time.

**Cost.** More requests: one for each compressed batch of over 32 kB, and else for at most 4,096 records. Not timed; distant brokers will show it most.

**Test.** `large_records_after_small_ones` (`tests/kafka/memory.rs`). It was seen to fail without the fix.
