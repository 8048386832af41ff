# `recover` went on from a node that was only cut off

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** One node of three was cut off, and was the first in `--connect`. The command revived its replicas. When the network healed, the writes that the other two had confirmed were gone.

**Cause.** The node that recovers took every node that it could not reach for lost, though the command could reach them.

**Fix.** The command first calls the given addresses and all that those know of, and sends along who has answered. A node that finds a stranded group, and cannot reach one of those, refuses. Comparing the nodes' `status` was considered and not built: it also calls a node down whose disk is full.

**Cost.** Up to 5 s for each round of calls with a silent node. The request is new, so the check is made only once format 5 is in force. A majority that the command cannot reach either is still given up, on the operator's word.

**Test.** `recover_gives_up_no_node_that_it_can_reach`.
It fails against the program of 0.3.0.
