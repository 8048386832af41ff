# A node with a nearly full disk passed `/readyz` while it was behind

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** Such a node was paused for 30 s. Every `/readyz` then passed, but stopping another node halted epochs, and `DROP` got `40003`.

**Cause.** The node drops appends of over 4 KiB, and what it had missed came as one. [It could not tell that it was behind](paused_node_is_ready_while_behind.md).

**Fix.** A node that is short of space is not ready while it lacks committed entries. It still catches up only once there is room:
cutting appends to 4 KiB for it was not tried, and would spend its last bytes.

**Cost.** Probes send such a node no clients, and a rolling restart waits until space is freed.
When five disks filled one after another under load, three nodes were unready.

**Test.** `a_node_without_room_for_saved_rows_is_not_ready` (limits).
