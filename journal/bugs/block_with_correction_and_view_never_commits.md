# A block with a correction and a view never committed

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A block deleted a row of a stream and created or dropped a view. Every `COMMIT` gave `40001`, with
no rival.

**Cause.** The new view's fill started in the epoch of the commit and froze the stream, so the block's own correction
was rejected. And for a stream with a retention, any change to which cohort is the newest counted as a conflict.

**Fix.** Such a fill starts one epoch later. A correction conflicts only with a cohort that is newer than its read,
and reads its stream.

**Cost.** A block's new view of an older table comes one epoch later.

**Test.** `view_blocks.slt`.
