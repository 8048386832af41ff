# A pause of 8 s ended a transaction's epoch

**Found by** an independent test of histories under faults, run by a model.

**How it showed.** A `REPEATABLE READ` transaction of just over a minute got `72000` for every read after its node was frozen for 8 s.

**Cause.** A node's holds counted for only 5 s after its last report, and a new coordinator waited only as long to hear of them.

**Fix.** They count for 45 s. A new coordinator lets no history go until every listed node has reported, or that long.
After a longer silence the read can still get `72000`, but [never fewer rows](short_answer_after_pause.md).

**Rejected.** Keeping a silent node's hold for the whole ten minutes. Every node holds its current epoch, so each death would
keep ten minutes of all view state. 45 s is within the default history, and so keeps nothing extra.

**Cost.** While a node is down, a change of coordinator puts off expiry and the release of history for 45 s.

**Test.** `a_hold_outlasts_a_pause_of_its_node_and_a_new_leader_waits_to_hear_of_it` in `cluster`. It fails with 5 s.
