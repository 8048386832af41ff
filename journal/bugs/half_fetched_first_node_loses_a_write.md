# An emptied first node acknowledged a write alone, and lost it

**Found by** an independent test of the fixes to folders and recovery, run by a model.

**How it showed.** A cluster grew from one node to three, and node 1 got an empty folder. It was killed while it fetched its
replicas, and started again while cut off. It led the meta group and a region alone, and acknowledged a write that the others never got.

**Cause, fix, cost and test** are those of [half_fetched_first_node_leads_alone](half_fetched_first_node_leads_alone.md).
