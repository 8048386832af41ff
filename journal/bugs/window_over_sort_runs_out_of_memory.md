# A window over a spilled sort got `53200` now and then

**Found by.** `a_range_over_keys_that_cannot_be_null_needs_no_memory_for_all_rows`, which failed in two runs of five on a busy machine.
8ad98c4 failed the same query once in eight.

**Cause.** A sort's last merge opens as many runs as it is given room for. With three runs of 400-byte rows, that was 20 of the
21 MB for queries at 256 MiB, and the window above it could not have one batch.

**Wrong guess.** That the window's own batches were too large. Pieces of 1 MiB alone still failed in five runs of sixteen.

**Fix.** A merge that holds half of that memory leaves a sixth (`query/src/memory.rs`), and a window takes its input in pieces that
fit there. The test is unchanged, and `a_large_merge_leaves_room_for_its_reader` is new.

**Cost.** A merge may need one more pass, and wide rows come in more batches. This was not timed.
