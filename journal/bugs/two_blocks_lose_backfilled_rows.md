# Of two blocks that shared a fill, the later lost its backfilled rows

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** Two blocks each created a view while another fill kept them waiting, and a third stream was truncated. The later block
had also written rows that had expired. Its `COMMIT` succeeded, and its view had 1 of its 100 rows.

**Cause.** The `TRUNCATE` tied both views into one fill, which cut every stream at the earlier block's commit. The later
block's hold had begun after that, so it was dropped, and its stream was cut at the fill's own start.

**Fix.** The same as for [a refill that took in hidden rows](refill_takes_in_hidden_rows.md): each stream is cut at the start of
the views that read it. It had been made before this was reported.

**Cost.** None.

**Test.** `each_stream_of_a_fill_that_two_blocks_share_is_cut_at_its_own_readers_start` (catalog).
