# `init` on an emptied seed that was cut off founded a second cluster

**Found by.** An independent test of suspected bugs, run by a model.

**How it showed.** A start-up script ran `init` on the only seed, which had a new disk and was cut off. Two ready clusters then each lacked the other's rows.

**Cause.** Without `--nodes`, one node was enough. The warning came after the founding.

**Fix.** The default is two nodes, and the error names `--nodes 1`. The warning is gone.

**Cost.** Scripts that found a cluster of one need `--nodes 1`; without it they fail after 30 s. Two emptied nodes that are cut off together can still found a cluster, unless `--nodes` or `--join` names more.

**Test.** `a_node_waits_for_init_and_checks_the_secret_and_the_password`.
It fails against the program of 0.3.0.
