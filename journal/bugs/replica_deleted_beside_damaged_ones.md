# A replica was deleted beside two damaged ones

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** All three replicas had damage in different segments. One was deleted, with the last sound copy of a segment.

**Cause.** The repair asked the others whether they were staying, and not whether they were sound.

**Fix.** A replica's files go only once a checked copy has arrived. [The design](../damage.md) has the rejected fixes and the cost.

**Test.** `replicas_that_are_all_damaged_are_all_kept` and `one_sound_replica_mends_the_others_while_writes_go_on` in `replication`.
