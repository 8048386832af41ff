# A long record stopped its source

**Found by** an independent test, run by a model.

**How it showed.** One of 25 MB was tried for ever on a node of 512 MiB.

**Cause.** The node's limit for a row was checked after decoding, where an error is the whole write's.

**Fix.** The decoder has that limit, so the record is a reject.

**Cost.** A larger node would have saved it.

**Test.** `a_row_that_is_too_long_for_the_node_is_a_reject` (`tests/kafka/memory.rs`). It was seen to fail without the fix.
