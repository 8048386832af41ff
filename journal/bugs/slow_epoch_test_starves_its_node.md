# The test of slow epochs starved its node

**Found by.** `a_slow_epoch_is_listed_with_the_node_that_it_waited_for`, which failed in 4 of 132 runs under load.

**Cause.** The test was wrong. It freezes a node until a failed attempt is listed with that node, and only an owner's silence fails an attempt.
The first freeze can miss: the node may own no partition yet, or the attempt may begin so late that it is not slow. The node then leads nothing,
and the test froze it again every 20 ms, so it was never given a partition back. Its regions just went to other readers.

**Fix.** The test freezes the node only while it leads a partition. Its demand and its time limit are the same. In a script with the same loop,
one failed attempt was listed in 15 s of freezes before the change, and ten in 25 s after it.
The test then passed 180 runs of 180 under load.
