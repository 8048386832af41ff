# A write that `recover` had lost was dropped when it was sent again

**Found by.** Reasoning about what a split does under `recover`.

**How it showed.** A node died just as a split began, and 40 named writes followed. The region's other two nodes were then lost.
After `recover` all 40 were sent again and acknowledged, but the table had 9.

**Cause.** The new regions had inherited the writes' names. They survived, and the writes did not.

**Fix.** An inherited name counts only until the next recovery. Each region that a split has added then inherits again, from what its parent has left.
The name carries its era in its list of tables, so files of names need no rewriting, and a copy that was on its way during the recovery is void too.

Revoking the names one by one cannot work, since no survivor knows which writes are lost. Making a split wait for every replica of the parent would stop writes
while a node is down, and would not cover a write that is taken back for what another group has lost.

**Cost.** After a recovery, writes to those regions wait for a few epochs, as in a split.

**Test.** `a_recovery_to_before_a_split_frees_the_names_of_only_the_lost_writes`, `inherited_names_count_only_once_they_are_inherited_again`.
