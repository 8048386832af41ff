# A node exits when it starts on a full disk

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** A node that was restarted on a disk without a free byte exited, five times. The runs' records showed no lost write.

**Cause.** A start empties `scratch/`, and the query engine then made its folders for spills again at once. A folder takes a block, and the node stopped if that failed.

**Fix.** The first spill makes them. If it cannot, only its query fails, and the next one tries again.

**Test.** [Its script](../../scripts/bugs/mended/node_exits_when_it_starts_on_a_full_disk.py), which fails without the fix. Three nodes that all restarted on such disks answered too.

**Cost.** None known.
