# A write beside a replacement counted twice

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** A costly write fell in the epoch in which a view was replaced under a reader with history. The reader
had 19,000 for 9,000, for good.

**Cause.** The reader was given the new view's state, which had the write. The view's last step had queued the same
change, and passed it on later.

**Fix.** The reader gets both views as the last epoch left them, and then the new one's ordinary changes, whenever those
come. A fill that still has a backlog never takes over under such a reader.

**Cost.** None.

**Test.** `a_write_that_the_new_view_queues_in_its_first_epoch_reaches_the_reader_once`, which got 1,300 for 800.
