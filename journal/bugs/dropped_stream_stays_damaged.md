# `status` reports the damage of a dropped stream

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A read finds damage in a stream's only copy, and the stream is dropped. `tidemark status` goes on saying "damaged".

**Cause.** Not traced. A dropped stream's files seem to count for as long as `epoch_history` keeps them.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/dropped_stream_stays_damaged.py) is an expected failure.
