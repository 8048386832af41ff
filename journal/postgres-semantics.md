# PostgreSQL's meaning on DataFusion

## The problem

Accepted SQL must mean what it means in PostgreSQL, and a view must equal its query. DataFusion's SQL
is close enough to mislead. Reading its planner (55.3) showed integer literals as `bigint`,
nanosecond timestamps, `float` as `real`, and a grouped float `max` that starts from the least finite
value and compares with `partial_cmp`.

## Options

1. **DataFusion's planner, with hooks and a second typing pass.** It offers the most syntax for the
   least code. But it computes schemas as it goes, by its own rules, so every node would be typed
   twice; it has no hook for literals; a schema cannot hold two columns of one name; and whatever it
   accepts, we would accept without having checked it. We read its hooks and did not build this.
2. **Our own binder, from `sqlparser`'s tree to DataFusion's logical plan.** Chosen. It lists what
   it accepts, so the rest is refused by construction. It also gives the SQLSTATEs, hidden columns,
   parameter types and assignment casts, and it has no notion of a file. DataFusion still optimizes
   and executes. The price is that each construct must be added by hand: recursion and array
   columns are missing, and only [views](view-sql.md) have `LATERAL`.

Two rules keep it small. Every computed column gets a name that is unique in the plan, and users'
names live only in scopes. And a time zone is a property of a function, never of an array, so a plan
means the same on every node.

Where DataFusion's aggregate is not PostgreSQL's, the binder writes it in terms of others: an exact
mean is a sum divided by a count. The view engine then has nothing to get wrong separately.

## What the comparison found

We ran 223 statements against PostgreSQL 15 and a three-node cluster, comparing values, column names,
type OIDs and SQLSTATEs. 21 differed. With later additions they are the `query_*.slt` files. We had
expected the faults in our kernels. Nearly all were in what we had taken as it was:

| found | cause | answer |
|---|---|---|
| `k = 1 OR g NOT IN (SELECT ...)` gave 3 rows for 1 | a mark join has no NULL | IN becomes two EXISTS wherever NULL matters |
| `percentile_cont` gave 4.799999 for 4.8 | the weight is cut to six digits | our own accumulator |
| a moving float sum stayed NaN after the NaN had left | rows are subtracted | the frame is computed anew |
| `g <> 0 AND 2 / g = 1` divided by zero | we had guarded it with a CASE, which the simplifier turned back into AND | a boolean CASE that can fail goes through integers |
| `sum(12 / g) FILTER (WHERE g > 0)` failed likewise | arguments are evaluated first | a CASE around the argument |
| -0 sorted below 0, and `inf + -inf` below everything | Arrow orders by bits | keys and results get one zero and one NaN |
| `-2 ^ 2` was -4; `a IS DISTINCT FROM b AND c` was a type error | the parser's precedences | the tree is regrouped |

The view engine's random tests added two. A filter without columns sinks below an aggregate without
keys; a `LIMIT 1` above the aggregate stops it. And a constant column is still taken for constant after
an outer join has padded it, so a sort by it is skipped. Our first cure hid only literals. A filter
`g = 2` makes a constant too, so now every padded column passes through an opaque function.

`0 IN (SELECT count(*) ... WHERE t.k = u.k)` was false where nothing matched, because a join loses
the row that such an aggregate gives for no rows. It is refused.

## Differences that we first only documented

**`IN` lists.** We knew that the simplifier folds `x IN (1, 2) AND x IN (3, 4)` to false for a NULL
`x`, and took that for harmless in a `WHERE`. Its source shows more: it compares the items as they are
spelled, so `x IN (a, 7) AND x IN (b, 8)` is false too, and `x IN (1, 2) AND x NOT IN (3, NULL)`
loses its NULL. The binder cannot prevent that, since lists also meet when filters and projections
are merged, and the simplifier makes lists out of ORs. So we wrap the rule: operands stand inside an
identity function while it runs, and come out again before pruning and join planning look at them.

**Overflowing sums.** An infinite sum is right if an input was infinite, and else an error. Our own
accumulators would each have needed a grouped, a windowed and a two-phase form. The binder instead
adds a count of the inputs that are not finite, which has all three already. Its cost is not measured.

**Intervals.** `1 mon` equals `30 days` but adds differently to a date, so a group or a `min` must
compare one form and return another. The length, the months and the whole days of the time fit in one
38-digit number that sorts by length and can be unpacked. A plain `min` of that serves queries,
windows and views alike.

**Views and the session's zone.** Honouring it would put a zone into the catalog, and the planner
nests time buckets only in UTC. So we first bound the query in both zones, and refused it if the plans
differed. A view now keeps its creator's zone, and one whose buckets are not in UTC shares less.

## Limits that the parser needs

A test of 60 nested `coalesce` calls ran for ten minutes before we stopped it. We had guarded against
the binder's own doubling of `coalesce`, but the time was spent before that. Counting two readings of
a token for each call around it, and refusing past four million, made the test pass at once; we take
the cause to be the parser trying each argument as a named one first. A long chain of `+` is parsed in
a loop into a deep tree, so its depth is also measured on the tokens, before the tree exists.

## Numerics

[numerics.md](numerics.md) has the types of numerics, and the sums of floats that replaced the count above.
