# A node was unready for a moment at each change of leader

**Found by.** `query_selects.slt`, which once counted two of three nodes as `up` on a busy machine.

**How it showed.** In two of six new clusters, a node went from `up` to `catching_up` and back within the first second.
`/readyz` goes by the same test.

**Cause.** A replica was caught up only while it knew its leader. A planned handover has a moment with none, between the
vote and the heir's first message.

**Wrong turn.** The test was first given 90 s to retry, which would have passed any node that flaps. That is undone.

**Fix.** A replica stays caught up for one second without a leader.

**Cost.** A node that is cut off fails `/readyz` up to a second later.

**Test.** `replicas_stay_caught_up_through_a_handover_but_not_without_a_leader`, which failed before.
