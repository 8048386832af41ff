# Format 2, and storing each cohort's graph

## The problem

Release 0.1.0 planned every view from its SQL at each start, and numbered its state by the resulting graph. Once a
stream's rows expire that state is their only record, so any change to the binder or planner could turn it into
wrong answers without an error. The fixes that followed the release change both: numeric types, the parser, subqueries,
and where an overflow is raised. They also add fields to many stored types, and postcard has no names to skip.

## New fields

| option | why |
|---|---|
| A copy of each old type, with a conversion | `Relation` is inside `Catalog`, `Change`, `Command`, `MetaState` and a backup's outline. One new field would copy them all. Not built. |
| Trailing fields that may be absent | Works only at the end of a whole value, and these types are nested. Not built. |
| The value's version in a thread-local, and a field attribute that reads no bytes in older data | Taken. One line a field, in any place, and the same line serves JSON. |

Decoding was the easy half. A killed node replays its log, and the new code then applies 0.1.0's commands. They must
give the catalog versions, cohorts and layouts that 0.1.0 gave, since later entries and the partitions' state name
those. So the meta group knows each entry's version. The large archive has a cohort whose creation is only in the log.

A node used to save its identity after it had opened its replicas. A kill in between would have left format 2 records
beside a format 1 identity, and 0.1.0 would have opened the folder. The identity is now written first.

## The graph

| option | why |
|---|---|
| A digest of the graph, checked at each start | It finds the change, and then can only refuse to run the view. |
| A logical form of state, matched to a new plan by meaning | It needs the equivalence of expressions and a migration for each operator. Changed types defeat it. |
| DataFusion's protobuf for expressions | It promises nothing between versions, and its decoder follows about 30 levels of an expression. |
| Our own types, with constants in Arrow IPC | Taken. [The first entry](format.md) rejected this as freezing the planner's types, but only a dozen kinds of vertex and of expression are frozen. |

The meta group starts cohorts, and has no planner. A command that stored the graph afterwards would leave a moment with
state and no graph. So partition 0 reports the graph with the cohort's first commit. Even a new cohort runs from its
decoded form, so every test of views tests the encoding.

## Views of format 1

They have no graph, and those with expired history cannot be filled again. The rules of 0.1.0 are therefore kept behind
one switch, and used once for each cohort. To learn which views the fixes change, each is planned under both sets of rules
and the stored forms are compared, so no list of changes has to be kept right. A changed view is replaced when that loses
nothing. The first plan was to refill it as a merge does, but a merge keeps the columns' types, and for numerics the
type is the fault.

One trap was found by reading, not by a test. The function that checks a scalar subquery's count was a closure, which
DataFusion compares by address. Two views with the same subquery therefore shared nothing above it. Making it an
ordinary function would have merged their vertices and renumbered all later state. Each use keeps an identity of its own.

## Two faults of sharing and of early aggregation

DataFusion takes a `timestamp` and a `timestamptz` constant of the same number for equal, so two views shared one
vertex. Zoned constants now carry a mark that takes part in equality.

A stream is aggregated before a join, so `sum(x * x)` overflowed in rows that the join drops. Of 15 such views, 0.1.0 failed
9: outer joins, semi joins, chains of joins, and a condition that becomes an extreme. Rows outside a `now()` window have
the same cause. A rollup passes a group's errors through its join, so its sums and keys were right and stay as they were.
That led to the wrong guess that rollups needed nothing. The new test then showed the opposite fault in a join's condition:
a part that overflowed became NULL, the condition rejected it, and the view gave a count where its query fails.

| option | cost |
|---|---|
| Do not aggregate early what can overflow | The join keeps every row of the stream, for any view with `price * quantity`. |
| Key the lower groups by the operands | Nearly as many groups as rows. |
| Make the failure a key of the group, and raise it above the join | Taken. Such an expression is evaluated two or three times. |

The benchmark's 150 views have the same plan as before. The cost to views that do defer a failure has not been measured.
