# An empty cluster refuses a restore after `recover`

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A cluster that never had a table loses two of three nodes, and is recovered. `restore` then says that it has tables or roles, or has had some.

**Cause.** A restore keeps the backup's ids, so it needs a cluster that has given out none. `recover` skips 100,000, since the survivor cannot know that the lost nodes had created nothing.

**Not fixed.** Letting the restore through was weighed. A node that was only cut off may come back with a session that is bound to a lost table or role, whose id
the backup would now give to another. The refusal changes nothing, and now says this instead of blaming tables.

**Test.** [The script](../../scripts/bugs/open/recovered_empty_cluster_refuses_restore.py) is an expected failure.
