# `init` takes over an old folder's data

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** Of three nodes, the first has a folder of format 2 without its `identity`, and the others are empty. `init` succeeds, and the new cluster serves that folder's tables.

**Cause.** `init` demands that all logs name the same cluster, or none. A log from before format 3 [names none](old_foreign_folder_replaces_replicas.md), and so passed for empty.

**Fix.** Each node also says whether its log is such a one, and all must agree in that too. Folders that have all lost just their identities still go on as the cluster that they were.

**Cost.** None. Old folders of several clusters, all without identities and with no empty one among them, still cannot be told apart.

**Test.** `init_takes_no_folder_of_format_2_among_empty_ones` (crashes).
