# `status` reports the damage of a dropped stream

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A read finds damage in a stream's only copy, and the stream is dropped. `tidemark status` goes on saying "damaged".

**Cause.** A dropped stream can be read at the epochs of the history, so its segments stay until those have gone. The scrub checks every segment, and only a pass without damage clears the mark.

**Not fixed.** Two ways were weighed, and neither was built. If the scrub passed over dropped streams, `status` would be healthy while a read of the history fails with `XX001`.
Deleting the damaged stream early would end the history of its sound segments too.

**Test.** [The script](../../scripts/bugs/open/dropped_stream_stays_damaged.py) is an expected failure.
