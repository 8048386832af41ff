# A window over a spilled sort got `53200` now and then

**Found by.** `a_range_over_keys_that_cannot_be_null_needs_no_memory_for_all_rows`, which failed in two runs of five on a busy machine.
8ad98c4 failed the same query once in eight.

**Cause.** A sort fills its batches by rows alone, and a window reserves twice what it takes in. Two batches of 400-byte rows were
half of the memory for queries at 256 MiB. The sort's last merge may hold the other half, by how its runs happened to fall.

**Fix.** A window takes its input in pieces of 1 MiB (`query/src/batching.rs`). The test is unchanged.

**Cost.** More and smaller batches for wide rows. This was not timed.
