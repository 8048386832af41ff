# `recover` kept an update of a lost write that had repeated the row's value

**Found by** an independent test of the operator's tools, run by a model, from [a lead](recover_credits_lost_write_to_earlier_one.md).

**How it showed.** A key was set to 0, set to 0 again, and raised by one. The second write was lost, and the update stayed with its name. Sending both again then left 0.

**Cause.** States are matched with writes by hash, and the match was doubted only if another value lay between.

**Fix.** It is also doubted if the key's history has that value more often than the surviving writes do.

**What is left.** From reading: the update still stays if further surviving writes of that value make up the count.

**Cost.** A sound update is taken back, and counted, if a lost write of the same value overlapped the one that it read.

**Test.** `a_value_that_a_key_had_twice_needs_two_surviving_writes` (sifting). Only the finder's script was run without the fix.

**Since then** the matching by hash is gone, with these tests. Such an update stays, and its table is [fenced](../recovery.md).
