# `init` takes over an old folder's data

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** Of three nodes, the first has a folder of format 2 without its `identity`, and the others are empty. `init` succeeds, and the new cluster serves that folder's tables.

**Cause.** Not traced. A log from before format 3 [names no cluster](old_foreign_folder_replaces_replicas.md).

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/init_adopts_old_folder.py) is an expected failure.
