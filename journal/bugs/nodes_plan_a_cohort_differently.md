# Each node read another part of one view

**Found by.** An independent test of the core under faults, run by a model. It saw this in two runs of six, and had no short script.

**How it showed.** At one epoch, a view gave some of its rows through one node and the rest through another, with no error, for
good. The same happens in 8ad98c4:

1. A view with a retention gets one reader, and a second while the first is failing.
2. A node restarts.
3. A `TRUNCATE` or a merge fills both readers anew in one cohort.

The second reader then had 43 of 60 rows through two nodes, and 17 through the restarted one.

**Cause.** Every node plans a new cohort itself, from normal forms that it caches. Each of those has a copy of the view that it reads,
as that was at the time, and a failing reader puts a hold on that view. Two copies that differed in the hold made two operators.
A node that had just started made one. The numbers of all later operators, which name their state, then differed.

**Wrong guesses.** That a cohort's id is used twice, and that the planner goes through a hash table.

**Fix.** A cached normal form is used only if the view and its sources are exactly as they were (`views/src/lib.rs`). A cached graph is
used only if it is the stored one.

**Cost.** A new cohort binds those members again whose sources have changed in any way. The upgrade already doubts every reader of a
view with a retention.

**Test.** `a_cohort_gets_one_graph_whatever_its_planner_has_seen`, which failed before.
