# Accepted copies of some nodes leave a region behind its epochs

**Found by** the model that wrote the fork of copies, in a try of its own.

Three nodes of six went back to copies. A region that only they had lagged, reads of its table never ended, and its view counted rows that were gone. `recover` found nothing to do.

**Cause.** The copies elected a leader whose log ended before what the epochs had pinned.

**Fix.** A replica of an accepted copy campaigns only if its log reaches what the cluster knows to be committed. For the meta group, that is the furthest that any answering node has heard. A group without such a replica waits for `recover`, which rebuilds views and fences tables as usual.

**Test.** `accepted_copies_of_a_region_that_are_older_than_the_rest_wait_for_recover`, and its twin for the meta group. The same steps showed the bug in the lab before the fix; the tests came after it.

**Cost.** On accepted copies, regions and partitions elect only after the meta group. Copies of a running cluster that are not of one instant may need `recover`.
