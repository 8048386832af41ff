# Where a large cluster's epoch waits

## The question for real machines

At 600 nodes, 0.2.0 had a median epoch of 364 ms and a p99 freshness of 1.36 s, though no node used half a core. Which steps is that time in?
One shared machine cannot say: 54 nodes on 12 of its cores took 1.6 s for an epoch at a tenth of the rate, nearly all of it in waits for a core.
The tails of 600 sources, 24 readers and 24 owners at the full rate need the full size. The same run asks whether [witnesses](witnesses.md) end the 37 s stop after two faults.
