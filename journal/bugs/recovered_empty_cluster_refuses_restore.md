# An empty cluster refuses a restore after `recover`

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A cluster that never had a table loses two of three nodes, and is recovered. `restore` then says that it has tables or roles, or has had some.

**Cause.** Not traced.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/recovered_empty_cluster_refuses_restore.py) is an expected failure.
