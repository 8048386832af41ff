# Widening the SQL of views, and judging it

## The problem

Users of other systems complain that their SQL is refused, or that a view drifts from its query. Our
generator of random views ran over three fixed tables of integers, text and times, in one process, and
against PostgreSQL only when someone remembered to ask. So we did not know what was missing.

## How we looked

We read the binder's and planner's refusals against the list of what a view should take, and built what
was missing. Then we wrote about 60 queries of the kind that people put on dashboards, created each as a
view on a running node, and ran it in PostgreSQL 15. None gave a wrong answer, and 20 gave an error. We
built four more of those. Most of the rest are scalar functions that queries lack too, such as `to_char`.

| was refused | now | how |
|---|---|---|
| `LATERAL` | views | The same step that turns a correlated subquery into a join. "The latest two for each" becomes a top-N by key. |
| A reference two queries out | views | The planner already handled it. Only the binder refused. |
| A subquery in an outer join's `ON` | views | It is joined to the one side that it refers to. |
| An aggregate of inner and outer columns | views | As any correlated expression. |
| `generate_series` | views | Constant rows in the plan, up to 20,000. |
| `> ALL`, `< ANY` and the like | views and queries | A comparison with the least or greatest, and two counts for NULL and for no rows. A join on `>` would test every pair. |
| Rows in comparisons, `IN` and `count(DISTINCT)` | views and queries | Written in terms of their columns. |
| `percentile_disc`, `mode`, `bit_and`, `bit_or` | views and queries | The changed group is computed again. |
| `WITH TIES` | views and queries | `rank() <= n`. |

Building `LATERAL` showed one fault by reading: a column that only copied an outer query's was not
made NULL where a left join found no row. `lateral_padding` in `shapes.sql` holds the case.

A second list had 115 queries of shops and web sites, with `now()` where a dashboard has it. Each was a
view on three nodes and was compared with PostgreSQL 15 after inserts, updates and deletes. None differed,
but of the first 98, 40 were refused. Now 20 of the 115 are, most for arrays, JSON or a rare function.

| was refused | how |
|---|---|
| `FILTER (WHERE ts > now() - ...)` and `CASE` over a stream | The input becomes a union of two sliding filters, each with its verdict as a column. Over a keyed table this had been accepted, but read every row in every epoch. |
| The last seven days, with their gaps | A series whose bounds move together has a constant length, and its values are computed below the join, where they are a key. |
| `(array_agg(...))[1]`, `array_to_string(array_agg(...))` | Bound as the first value and as `string_agg`. A column of arrays would have touched every format and protocol, and one of text in their place would deceive drivers. |
| `width_bucket`, `regexp_replace`, `age` and others | Kernels, for queries too. |

## The generator

It now makes its own tables: keyed or not, with or without `shard_by`, with eleven types, and with
times in the hours when Oslo and New York change their clocks. It emits only SQL, so one file drives
the engine in one process and real clusters of one and three nodes. On a cluster it also updates and
deletes streams' rows, creates views over rows that exist, and compares each column's type.

Floats were the difficulty. A view's sums are exact and PostgreSQL's are not, and a last digit that
differs can change a later `ORDER BY` or `DISTINCT`. Comparing with a tolerance does not help there. So
generated floats are multiples of a quarter, which every engine adds exactly, and a mean or deviation
is floored to a quarter before anything reads it.

| against PostgreSQL | seeds | views in each | differences |
|---|---|---|---|
| In one process | about 2,200 | 40 | 1 |
| One node | 60 | 24 | 0 |
| Three nodes | 60 | 24 | 0 |

The first 840 seeds found nothing, and we had begun to write that down. Seed 842 gave a wrong answer. A
correlated subquery is computed for the distinct values of a copy of the outer rows, and the copy kept
the original's column names, on the assumption that its aggregate hides them. But another rewrite drops
an aggregate whose input is unique already, and then the copy's columns stood in for the original's.
The copy now has its own names, and `lateral_over_joined_stream` holds the case. CI runs eight seeds in
one process and six on clusters, so a change to the planner deserves a few thousand by hand.

A later round of 500 seeds in one process and 25 on each size of cluster found nothing. Thirty seeds of
corrections under Halvard's views stopped at one difference, which was PostgreSQL's: its inexact mean of
229.89999999999995 fell outside a `BETWEEN 229.9 AND 230.1` that the view's exact one passed.

The generator does not make queries that fail, large values, or concurrent writers. Fixed cases and the
history check cover those.

## Not built

- An overflow in a stream's row that an outer join drops still fails the view. Computing such a sum above
  the join would be right, but would keep the stream's rows for every `sum(qty * price)`.
- `sum(r.kwh * t.price)` over a stream and a table still keeps the stream's rows. Summing below the
  join and multiplying above rounds differently for floats.
- Variances of integers and decimals are exact sums of doubles, shown to 15 digits.
- A small window partition is computed twice for any change. [Large ones](windows.md) are kept in blocks.
