# Faults for huge pages took most of a node's CPU

**Found by.** A profile of `dense` on a machine whose file cache had been busy for hours.

**How it showed.** Page faults were 66% of the nodes' samples, and 28% in `small`. Epochs took seconds, and no rows were deferred.

**Cause.** A node of 8 GiB or more has its allocators ask for huge pages. Under Linux's default, a fault in such a range compacts memory on the spot if none is free.
The machine had about 150 MiB of them.

**Fix.** The node reads `/proc/buddyinfo` four times a second, and turns huge pages off for itself while under 1 GiB of them is free (`allocator/src/huge.rs`). Faults were then 5%.

**Not taken.** Never asking for them, which slows a machine that has them. Telling operators to set `defrag` to `defer`.

**Test.** `only_whole_huge_pages_outside_the_zones_for_devices_count`. No test breaks up a machine's memory.
