# One planner for subqueries

## The problem

Views took correlated subqueries apart with a planner of ours, which a generator had checked against
PostgreSQL. Queries, `UPDATE` and `DELETE` left it to DataFusion, after the binder had rewritten them
into forms that we believed it got right. It did not. It confused inner columns of one name, applied a
window or an `OFFSET` to all outer rows together, and failed under set operations and outer joins. One
`DELETE` removed a row that it had to keep. Nothing had noticed, as the generator made only views.

## The options

| | for | against |
|---|---|---|
| Refuse more forms | Small | The list of what DataFusion gets wrong is open, and a view could not be checked by its query. |
| A new planner on DataFusion's plans, for both | One representation | It would give stored views other graphs, and their state would lose its meaning. |
| Run whole queries through the views' tree | One path | The tree has no order, and its aggregates are those that a view can keep. Every query's plan would change. |
| **Only the correlated operators go through the views' tree** | No view changes. A query without subqueries is untouched. | The tree needs two operators that only queries use, and a way back to a plan. |

Only the last was built. The others fell on what the table says, not on a measurement.

Whatever refers to no outer row stays an opaque leaf, under its own names. So TPC-H's plans came out as
before: at scale 0.1 on three nodes, `EXPLAIN ANALYZE` of all 22 queries showed the same stages, join
types, keys and key filters as release 0.1.0, and the same answers. That took three things:

- The planner pairs rows by `IS NOT DISTINCT FROM`. That becomes `=` where a side cannot be NULL, since
  only `=` lets one side's keys narrow the other's scan.
- `NOT IN` is three anti joins, two of them without a key. Those become an `EXISTS` that runs first.
- A cast on the outer side of an equality is computed outside, so that the inner column can stand in.

In queries 17 and 20 the subquery's last arithmetic now runs in the join's condition, for each pair and
not for each group. We did not time that.

## What sharing a result assumes

A subquery is computed once for each distinct outer value, from a second copy of the outer rows. Each
part of that sentence hid a fault, in views too.

| assumption | breaks with | now |
|---|---|---|
| Equal values behave alike | `0` and `-0`, `1 month` and `30 days`, `1.0` and `1.00` | The subquery gets the value's text, where it could tell. |
| The copy has the same rows | `LIMIT` among ties, `random()` | A query holds such rows once. A view orders the ties. |
| Computing further groups is harmless | An overflow in a group that nobody asks for | The outer values are joined in below what can fail. |
| A result can be shared | `random()` in the subquery | The outer rows are numbered. |

For the third we first meant to give up standing in altogether. That would have made a view of "the
latest row of each site" keep its whole stream, if it only multiplied a column.

## What the generator found

It makes queries, updates and deletes from a typed grammar, with the same column names everywhere. We
expected faults in the new way back to a plan. There was one: an `EXISTS` over no columns. Most were in
DataFusion's optimizer, and need no subquery:

| in | fault | now |
|---|---|---|
| DataFusion | A later sort moves below an `OFFSET`, which then skips other rows. | The columns are hidden from it. |
| | A column that is unique below a join is taken for unique among the groups above, so a join loses rows. | Such keys get new names. |
| | `count(DISTINCT)` of a constant NULL is 1. | That rule is off. |
| | A scalar subquery of a column that is never NULL is taken for never NULL. | Schemas are computed again. |
| | It cannot confirm its own sorts, under a union or a window with equal keys. | The keys are hidden from it. |
| | A shared expression moves below the window that it reads. | That rule is off for such plans. |
| The binder | A key with a subquery was a new key in each grouping set. | Subqueries are compared by their shape. |
| The parser | `x IN ((SELECT 1), 2)` and the like were syntax errors. | It has PostgreSQL's grammar. |

Reading found three more. A projection was moved below its filter, and failed on a dropped row. Keys of
`=` and of `IS NOT DISTINCT FROM` could end up in one join, which has one rule for NULLs. Sort keys after
a unique one were dropped, even where an outer join had repeated its NULL.

With those mended, a run of 1,020 fresh seeds made 106,888 comparisons on three nodes. Of these 101,712
were equal. PostgreSQL itself failed on 4,421, and 184 were refused here. In 545 an overflow or a second row
was met only here. The other 26 differed:

| how many | cause | now |
|---|---|---|
| 17 | A grouping-set key with a subquery. PostgreSQL 15 shows its value in sets that lack it. | We keep NULL there, and the generator leaves the form out. |
| 4 | DataFusion took an `IN` list with a `CASE` for constant. | Such items are hidden from it, in views too. |
| 3 | It dropped the sort below an `OFFSET` that a join read. | That sort is marked as keeping its first rows. Giving the `OFFSET` a limit was tried first, and did nothing. |
| 1 | It took `1 = x AND x = 1` for a contradiction. | It is given one spelling. |
| 1 | `upper(left(x, n))` in an `IN` list panicked as DataFusion probed a join's condition with a NULL of no type. | Our functions take the kind of text that `left` then gives. |

So about one statement in 12,000 still found something, and a longer run may find more. The first cure for
the `IN` lists broke the filters of scans, which the next 80 seeds showed. With all mended, those and 40
more made 12,548 comparisons, and none differed.

## Chained definitions

Fourteen `WITH` queries, each with one `CASE` over the last one's column, took gigabytes to plan. There
were two causes. Moving a filter down puts a column's definition in place of each use, which triples it at
each step. And asking whether a `CASE` can be NULL looks at its `WHEN` twice, so merged projections
double the work even where nothing is repeated.

A column whose whole definition would weigh over 256 now gets a fence: a volatile call that names it twice,
which stops both rewrites. We thought that was all, and were wrong twice. The rule that turns outer joins
into inner ones, and the physical pushdown of filters, each inline through anything. The first is now
skipped above a fence, and the second is off, as no scan of ours takes its filters.

| seconds, on a busy machine | 8 steps | 14 | 100 |
|---|---|---|---|
| Three uses in each `CASE`, then a filter: release 0.1.0 | 0.69 | not run | |
| The same now, in a development build | 0.01 | 0.03 | 0.08 |
| One use, in the `WHEN`: release 0.1.0 | 0.02 | 0.15 | |
| The same now | 0.01 | 0.01 | 0.04 |

That is two of 49 combinations of seven definitions and seven final queries. None took over 0.1 s at 100
steps. Nesting within one expression cannot be fenced, and is refused past a weight of a million.

## Not done

- An outer join whose condition has a subquery over both sides is planned as a `LATERAL`. A full join cannot be.
- `> ALL` and the like copy their subquery up to five times, so three nested ones can pass the limit on operators.
- Eight statements of that run were refused because DataFusion could not plan an order, a window or a name.
- A condition inside a subquery can still fail on a row that no outer row asks for.

## What later seeds found

Seed 500033 groups a subquery by `CUBE (coalesce(a1.c0, max(a0.c8)))`, where the aggregate is the outer query's. In the
grand total PostgreSQL 15 gives that key the aggregate's value. A key that is left out of a grouping set is NULL, as ours is.

Seed 530056 was ours. A grand total is fenced against DataFusion moving `HAVING` below it,
unless it is correlated. That was decided once for all grouping sets, so one correlated key left the total without its fence.

One of the seeds from 530350 to 530368 crashes PostgreSQL 15 itself, which ends a run with closed connections.

Seed 540123 is PostgreSQL's as well. Under `WHERE c0 = 2` it takes the key for constant, so its `DISTINCT ON (c0)` drops the
grand total, whose key is NULL. Without the `DISTINCT ON` it shows that row too.

So about 150,000 statements gave one wrong result of ours, one valid query that was called a mistake, and two wrong results of
PostgreSQL's. About one in 250 overflows, or finds a second row for a scalar, only here, since the two compute in different orders.

Seed 712108 gave `XX000`. DataFusion hands a limit to a `DISTINCT` that has no order, and fails if the `DISTINCT` later gains one. That rule is off.

Seed 722018 had two keys of grouping sets that became one when their constants were folded, so neither was NULL in the other's set.
The binder folds as it goes, so it cannot keep them apart, and refuses them. Seed 726045 is PostgreSQL's, in the same way as 540123.

With both mended, 1,000 fresh seeds made 105,065 comparisons, of which 100,107 were equal and 438 failed on a value only here. Three differed, and all are
PostgreSQL 15's. In 734017 and 738002 it again takes a key for constant, and so skips a sort or drops a total. In 735020 it shows a key in a set that lacks it.

## With parameters, reals, zones and nested windows

The grammar gained parameters and lists, `real` values, both zeros, four time zones, `RANGE` over times and floats, and two windows under a
`LIMIT`. The judge now compares scales and the signs of zeros unless a statement picks among equal values, and takes any refusal that the
manual does not list for a fault. That found [a key in two types](bugs/two_casts_of_a_join_key.md),
[untyped parameters](bugs/parameter_between_two_types.md) and [a constant order](bugs/constant_order_of_an_aggregate.md). One of the seeds from
2000 to 2500 crashes PostgreSQL 15.

With those mended, seeds 10000 to 11040 ran 104,000 statements on a development build, and made 107,851 comparisons:

| outcome | count |
|---|---|
| Equal | 102,992 |
| An error in PostgreSQL | 4,211 |
| An overflow of extreme values, or a scalar's second row, only here | 368 |
| A refusal that the manual lists | 275 |
| [Another refusal](bugs/rare_orders_are_refused.md) | 4 |
| Other rows | 1 |

The last is PostgreSQL's. In seed 10553 it folds a parameter, takes two keys of a `ROLLUP` for one, and shows a key in a set that lacks it.
Of the 368, the eight shortest were read. Each fails on a value that the result does not need, such as the list of an `EXISTS` or the left
side of an `IN` with nothing on its right. The others were not checked.
