# Draining deferred rows passed the memory cap

**Found by.** A new case of `scripts/memory-cap`, `together`, which spends several budgets at once.

**How it showed.** A debug node of 256 MiB reached 264. The guess was that the budgets overlap. A heap profile showed instead that
half of the peak was one drain, and the merge of its groups.

**Cause.** A queue of deferred rows was bounded by its packed size, a few bytes a row. When it closes, one epoch drains it all, at over 100 bytes for a row that is a group.

**Fix.** The rows of a stripe follow the epoch's memory too.

**Cost.** Not measured. With four partitions a node, stripes are drained earlier than before below 16 GiB: at 32,768 rows at 8 GiB, and 2,048 at 256 MiB.

**Test.** The case `together`.
