# `recover` failed halfway if the lost machines were switched off

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** It revived the meta group and the partitions, and then failed with "this node is cut off". Every
write hung.

**Cause.** A node whose peers are silent turns requests away until the meta leader has answered one of its reports.
`recover` asked before that.

**Fix.** It waits for that answer. All its steps can now be repeated, and it begins again by itself if one fails.

**Cost.** None.

**Test.** `a_survivor_recovers_while_the_lost_nodes_are_silent`.
