# `recover` emptied the survivor that had a saved write

**Found by.** An independent test of disks and power cuts, run by a model.

**How it showed.** After a power cut two replicas survived. `recover` kept the one that lacked a confirmed row.

**Cause.** It ranked them by what they had applied. A replica does not store its last commit position, so after a
restart both seemed to be at the same place.

**Fix.** They are ranked by the term and position of their last entry, as in an election.

**Cost.** None.

**Test.** `a_restarted_replica_tells_of_entries_that_it_has_not_applied_again` and
`the_fullest_replica_is_the_one_whose_log_ends_latest`.
