# `count(DISTINCT 1)` of no rows was 1

**Found by** tracing [a generated statement's refusal](rare_orders_are_refused.md), by a model.

**How it showed.** `SELECT count(DISTINCT 1), count(*)` over a large table, with a filter that kept nothing, gave `1, 0`. With only `DISTINCT` calls of constants it was refused.

**Cause.** In stages, the nodes group by a `DISTINCT` call's arguments, but left out constants. With no key left, each node made one row out of none.
The generated statements ran on three nodes, where every node has all of a small table, so they hardly ever ran in stages.

**Fix.** The first argument is always a key (`query/src/plan/two_phase.rs`). The generated statements also run on five nodes now.
There, 19,000 more found no difference. Nor did 4,800 on a build whose limits for broadcasts and small results were zero.

**Failed attempt.** At first a constant stayed in the call's own order, so `string_agg(DISTINCT 'x', ',')` failed in stages. An independent test found that.

**Cost.** None.

**Test.** Two statements of `query_orders.slt`, which gave `1 0` and `0A000`.
