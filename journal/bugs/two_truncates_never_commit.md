# A block with two truncations never committed

**Found by** an independent test of the core, run by a model.

**How it showed.** A block truncated one table `WITH (forget_expired)`, which that needed, and an unrelated one without. `COMMIT` hung, and so did everyone's `CREATE MATERIALIZED VIEW`.

**Cause.** The second truncation was failed for what the first was allowed to lose. The block was not aborted while the first still had a fill, and that fill waited for the block.

**Fix.** A truncation is judged only by the views of those that must keep history. A block is aborted as soon as one of its truncations fails.

**Cost.** None.

**Test.** `a_block_of_two_truncations_is_ready_if_the_lossy_one_forgets_and_is_else_aborted` in `meta`, which was seen to fail.
