# A source failed once its last record had expired

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** After a restart it failed with `OffsetNotAvailable`.

**Cause.** The library makes an error of a search by time that finds nothing.

**Fix.** It searches only if the partition has a later timestamp, and takes that error for no record.

**Other ways.** Only catching the error was slow, since the library repeats the search until its timeout.

**Cost.** One more request when the last record is gone.

**Test.** `a_source_goes_on_when_its_last_record_expires_or_gets_another_timestamp` (`tests/kafka/snapshots.rs`).
