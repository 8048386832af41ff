# Writes that go on while epochs stand make `recover` leave part of a write

**Found by** an independent test of [the fix for a late `recover`](recover_after_a_wait_keeps_part_of_a_write.md), run by a model. The behaviour is older than that fix.

**How it showed.** A survivor is some seconds behind, two nodes are lost, and producers go on writing to healthy regions. With `--memory 256MiB`, about
20 MB are enough. After `recover` a keyed table has 40 transactions and a stream 37. The command names the keyed table.

**Cause.** No epoch pins the new writes, so the tails only grow. As they near three quarters of their budget, the size at which a region flushes falls to
nothing. Each region then flushes all that is pinned, and with it the keyed rows that sifting needs, though that frees little.

**Fix.** The table is [fenced](../recovery.md), so nobody reads the part until an operator has accepted it.

**Not taken.** Judging a flush by a fixed size while epochs stand was weighed, and not built. A follower whose tails are overrun takes no entries
until it has made room by itself, and that flush is how it does so. Without it a follower that is needed for a majority might never catch up, and epochs
would stand for good in a cluster that has lost nothing. A safe rule must bound what all of a node's regions hold back together.

**Tried.** A floor under that size, of 1/128 of the budget. It has to hold at all times, as the tails fill sooner than a stall is noted. The script then held in three runs of three.
With 50 KB in each keyed row it failed as before, in two of two, and its control held. So a floor only moves the limit, and it was taken out again. It also takes room from the followers above.

**Left to try.** Writing the pinned keyed rows to disk in place of dropping them. That has no such limit, but changes what a region stores.

**Test.** `a_table_is_fenced_if_a_flush_leaves_it_with_part_of_a_write` (healing).
