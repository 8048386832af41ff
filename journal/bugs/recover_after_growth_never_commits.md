# No epoch committed after `recover` on a cluster that had grown

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** The meta group's survivor had missed a node's joining. `recover` exited with 0, and the cluster
hung.

**Cause.** The topology went back to a lower version, which nodes never adopt. The survey did not ask the new node
either.

**Fix.** The survey follows the newest topology that any node has. The meta group adopts it as it is halted, under a
version far above the lost ones.

**Cost.** None.

**Test.** `a_survivor_that_is_behind_halts_and_then_uses_no_lost_number_again`.
