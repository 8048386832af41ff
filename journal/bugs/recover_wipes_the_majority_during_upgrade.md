# During an upgrade, `recover` gives up nodes that answer it

**Found by** an independent test, run by a model.

One node was cut off, and `recover` went on with it alone. Confirmed rows of the other two were lost.

**Cause.** The check for a split network is a request of format 5, and was left out in silence before that.

**Fix.** The command then asks the node for its status, and refuses if that misses a node which has answered.

**Test.** [Its script](../../scripts/bugs/mended/recover_wipes_the_majority_during_upgrade.py). Its finder saw it fail; we ran it only with the fix.

**Cost.** Until the upgrade is finished it refuses so even if no group needs it.
