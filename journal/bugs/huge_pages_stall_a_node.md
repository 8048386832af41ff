# Faults for huge pages took most of a node's CPU

**Found by.** A profile of `dense` on a machine whose file cache had been busy for hours.

**How it showed.** Page faults were 66% of the nodes' samples, and 28% in `small`. Epochs took seconds, and no rows were deferred.

**Cause.** A node of 8 GiB or more has its allocators ask for huge pages. Under Linux's default, a fault in such a range compacts memory on the spot if none is free.
The machine had about 150 MiB of them.

**Fix.** Four times a second the node reads `/proc/buddyinfo` and `/proc/vmstat`. Once a fault has stalled with under 1 GiB of huge pages free, it does without them
until that much is free again (`allocator/src/huge.rs`).

Our first rule did not wait for a stall. Under it faults were 5% of `dense`. But it gave huge pages up with 960 MiB of them free, and [that slowed other workloads](../resident-keys.md#the-other-workloads).
The present rule has not been measured.

**Not taken.** Never asking for them, which slows a machine that has them. Telling operators to set `defrag` to `defer`.

**Test.** `huge_pages_are_given_up_from_a_stall_until_there_are_many`. No test breaks up a machine's memory.
