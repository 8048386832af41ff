# A backup failed in a rolling restart

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Once every replica of some group had restarted, the backup ended with `72000`.

**Cause.** A node holds a backup's epoch only in memory.

**Fix.** The command begins again with a new epoch, up to ten times. It first lets the files on their way arrive, and at the end deletes those that the manifest does not list.

**Dropped.** Storing the hold would keep the work done, but a tail's rows and a partition's layers would have to be saved for it.

**Cost.** Everything is copied again.

**Test.** `a_backup_begins_again_once_every_replica_has_restarted` (keeping).
