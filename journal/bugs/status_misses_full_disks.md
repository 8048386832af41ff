# `status` said healthy on full disks

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Twenty writes of twenty got `53100`, and `status` named no problem.

**Cause.** Heartbeats say whether a node is short of space, but the overview from which `status` reads left that out.

**Fix.** The overview has it, and `status` names each such node.

**Cost.** One more field in a message. A cluster with one full disk is no longer called healthy.

**Test.** `a_full_disk_refuses_writes_and_recovers` (limits).
