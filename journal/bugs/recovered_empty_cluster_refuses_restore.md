# An empty cluster refuses a restore after `recover`

**Found by.** Tests and checks of other fixes, run by models.

**How it showed.** A cluster that never had a table loses two of three nodes, and is recovered. `restore` then says that it has tables or roles, or has had some.

**Cause.** A restore keeps the backup's ids, so it needs a cluster that has given out none. `recover` skips 100,000, since the survivor cannot know that the lost nodes had created nothing.

**The trap.** A node that was only cut off may come back with a session that is bound to a lost table or role, whose id
the backup would now give to another. So the check could not simply go.

**Fix.** If no survivor has a trace of any table or role, the recovered catalog counts as blank, and takes a restore. The regions then refuse every write by an
earlier catalog. A node that knew a lost definition stops when it learns of that recovery, which ends its sessions.

**Tests.** `a_recovered_cluster_that_never_had_a_table_takes_a_backup` (healing), `no_row_of_a_lost_catalog_stays_where_a_restore_may_use_its_ids` (storage) and
`a_blank_recovery_frees_only_the_ids_of_lost_versions` (catalog). No test brings such a node back.
