# A backlog passed the cap

**Found by** an independent test, run by a model.

**How it showed.** A node of 512 MiB took more for short records in a table of 1,000 columns, for records that alternate with tombstones, and for batches of 60 MB.

**Cause.** Memory was reckoned from the records' bytes, and each reader decompressed a batch at the same time.

**Fix.** Decoding counts cells and runs, and ends a write at a share of the memory for writes. [Huge batches take turns](../reading-records.md#bounding-a-fetch).

**Other ways.** With half that share the script was too slow with tombstones, and its wide table filled the node's list of segments first. Why smaller writes did that was not found out.

**Cost.** Such topics take more writes. The script now peaks at 300, 233 and 197 MiB, in a debug build.

**Test.** The first three of `tests/kafka/memory.rs`. Each was seen to fail without the fix.
