# Raising `epoch_history` made a purged epoch read short

**Found by** two independent tests, of the core and of the operator's tools, run by models.

**How it showed.** An epoch had left the history, and its truncated rows were deleted. After `epoch_history` was raised, `read_epoch`
took it again, and counted 0 of 1,000 rows with no error.

**Cause.** The oldest readable epoch follows from the present setting, so it can go back, and a region did not know whose rows it had deleted.

**Fix and test.** Those of [a short answer after a pause](short_answer_after_pause.md): a replica refuses any epoch whose rows it may have
deleted. Longer holds alone would have missed this trigger.

**Cost.** None beyond that.
