# A suspended reader lost a bucket that had failed its source

**Found by** an independent test of the core, run by a model.

**How it showed.** A view with a retention had a suspended reader. A bad row failed one of its groups, and was deleted after that bucket had expired.
After `RESUME` the reader lacked the whole bucket, good rows included.

**Cause.** A failing group reaches readers as the loss of its row. Its correction reaches them only because the failure stops the end of the retention.
That took a reader which reports the error, and one that is behind reports only that. By the time it had caught up the error was gone, and the parked correction was discarded.

**Fix.** While a reader lags, an error before the operator that ends the retention stops that operator's clock, in the epochs in which a hold would have.
The finder's other lead, a hold in the catalog, was not tried: it lasts until the reader is resumed, and so would count the late changes that follow the correction.

**Cost.** One more small letter in each epoch of such a failure.

**Test.** `a_suspended_reader_keeps_a_bucket_that_failed_its_source_and_was_mended_after_it_expired` in `views`, which was seen to fail.
