# A backup failed if a node and the store failed together

**Found by** an independent test of suspected bugs, run by a model.

**How it showed.** A node died while the object store was away for 20 s, and the backup failed.

**Cause.** The dead node's files are deleted before they are read again, and only writes were tried for two minutes.

**Fix.** Writes and deletions share one loop.

**Cost.** A backup whose store stays away takes two more minutes to fail.

**Test.** `a_deletion_that_the_store_fails_is_tried_again` (keeping).
