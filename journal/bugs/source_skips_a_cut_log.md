# A source skipped the records that replaced lost ones

**Found by** reading how the client library treats leader epochs, before any release.

**How it showed.** If Kafka lost the end of a partition, and new records passed the saved offset before the source looked, those below that offset were never read.

**Cause.** An offset alone does not say which record had it.

**Fix.** The last record's leader epoch is saved with the offset. The source fails if the broker's log no longer has that record.

**Test.** `a_log_that_is_cut_and_grows_again_is_an_error` (`tests/kafka/topics.rs`).
