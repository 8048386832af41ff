# A query of many medians, ranks or joins never ended

**Found by** trying faults that other projects' users had reported, by a model. 0.4.0 has it.

**How it showed.** 34 ranks, 48 medians or 48 left joins over three rows used a core until they were cancelled.

**Cause.** Each join, sort and aggregate is wrapped so that its task yields now and then. DataFusion's wrapper takes one of Tokio's 128 units of budget before it polls its input, and gives it back if that is not ready. In a plan of over 128 such levels, every poll ran out on its way down.

**Fix.** Our own wrapper only checks the budget on the way down, and pays for a batch on its way up.

**Tests.** `a_query_of_many_medians_ranks_or_joins_ends` (limits), and `a_deep_plan_ends_and_an_endless_one_lets_others_run` in `query`.
