# `recover` wiped a view's history though nothing was lost

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** The survivor had every write, but had been restarted. Its view fell from 1,001 to the 501 rows
that had not expired.

**Cause.** Regions were compared with the last epoch by what they had applied, which is lower after a restart. So
`recover` saw a gap, and rebuilt the views.

**Fix.** A region counts as whole up to the end of its log. A running replica that has lost its lead counts only
what it knows to be committed, since its last entries may have been overruled.

**Cost.** None.

**Test.** `a_restarted_survivor_that_lacks_nothing_keeps_the_history_of_views` and
`a_deposed_leader_does_not_trust_what_it_alone_wrote`.
