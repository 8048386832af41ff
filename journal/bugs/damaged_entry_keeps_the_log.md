# One damaged entry kept the whole log

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A quiet region's entry was damaged on one node. Every purge failed on it, the log only grew, and nothing was reported.

**Cause.** A purge copies the live entries out of old files. Its failure was logged, and no replica heard of it.

**Fix.** After a failed purge the log is read through, at most every 30 s, and each group hears of its first damaged entry. It saves a
checkpoint and drops the entry, [as when a follower needs one](../damage.md).

**Test.** `a_damaged_entry_that_stops_a_purge_is_named_and_its_drop_frees_the_log` in `replication`.
