# Fences, and proving old views sound

## The problem

An upgrade served every old view unless a list of known differences caught it, and then served it with a notice in `system.views`. Five open bugs and four leads were
views that the lists had missed, or that were wrong in spite of the notice. `recover` likewise served tables that it had named as doubtful.

## The fence

A relation has an optional reason. Reads, subscriptions and new views ask for it, through all of a view's sources, so one `ACCEPT` opens the readers too.

| option | why |
|---|---|
| Suspend the view | It stops the work, holds the streams' expiry and blocks corrections. Tables have no such state. |
| Check where views' errors are checked, in the query engine | The server's own reads, as for `TRUNCATE`, pass there too, and it knows no settings. |
| Check in the gateway, against the catalog of the epoch that is read | Taken. |

| under | the fence |
|---|---|
| A kill | It commits with the review's epoch. Queries wait for that epoch. |
| A fill | A view's is lifted, unless an earlier release planned that fill. |
| Expiry | Goes on. |
| `TRUNCATE` | A table's stays, or readers would see it half reloaded. |
| Backup, restore, `recover` | It is in the catalog, and stays. |

An epoch from before the upgrade is reviewed when `read_epoch` names it. The review runs once for each format, so the next one must remember what was accepted.

## What is sound

| option | why |
|---|---|
| Fence all state of format 1, and every extreme of format 2 | It needs no proof, but an ordinary cluster would need an operator for most of its views. |
| Fence what the old review called changed | That comparison was built to err towards a needless fill. Now each error is an outage. |
| Prove a view sound, and fence the rest | Taken. |

For format 1 the proof has four parts, which replace the three lists.

1. `sqlparser`, which 0.1.0 used, and our imitation of it give each operator the same operands, in every text of the cohort. The first example tried for a test, `n | n & 1`,
   is grouped alike. The second, `~n + 1`, is not, which no one had known. Constants and aliases are not compared.
2. The view's vertices have the numbers that the texts give, and it is planned alike when constants of two time types are kept apart.
3. Today's binder gives the same graph.
4. Each operation is on a list. Releases' own programs were the judge: 0.1.0 made 392 views of one expression each, over 200 rows of edge values, also with NaN, `-0` and infinities.
   Of the 377 that are served, 7 differ from today's query, all only in a numeric's scale. Three more fail in both, with other codes.

Views that were fenced, when each release's program had made them in one cluster:

| views | format | first try | in the end |
|---|---|---|---|
| Halvard's 150 | 1, 2, 3 | 0 | 0 |
| 89 ordinary aggregates and joins | 1 | 13 | 0 |
| The same | 2 | 2 | 0 |
| 55 more with history, from an independent test by a model | 1 | 3 | 1, with `HAVING avg(n) > 1`, which compares a rounded value |
| The same | 2 | 7 | 0 |
| The 192 shapes of the planner's tests | 1 | 5 | 4 |
| The same | 2 | 11 | 2 |
| The same | 3 | | 0 |

The needless fences had six causes, which the comparison now overlooks:

- A changed neighbour moved the calls of a shared aggregate. Calls are now numbered in the order of their use.
- Later releases guard the operands of `AND` and `OR`, and put off failures. The old graph may fail where the new one does not, but gives no other value.
- 0.1.0 gave a fixed scale to `avg(n)` or `coalesce(sum(price), 0)`. If nothing is computed from the rounded value, it is the query's value in the column's type.
- `NOT EXISTS` is one node or two.
- Format 2 gave a total its type below an outer join or a subquery, where it could overflow for a dropped key. It is rounded once either way. The review plans both forms.
- 0.1.0 gave `CASE WHEN ok THEN price ELSE 0 END` one scale. The review binds today's query so too, where that rounds nothing.

## Late changes from format 3's backlogs

[An upgrade takes such a backlog whole](view-clock.md), so a reader could differ from its source and its siblings in silence. Format 3's own mark on such readers was dropped too.

| option | why |
|---|---|
| Keep format 3's order of arrival for draining | That is the 1,400 lines that the one clock deleted, with their five wrong answers. |
| Fence every reader of a view whose clock stops at the upgrade | One suspended reader would fence its sound siblings. |
| Fence a reader when it takes a change to a row that its source no longer shows, or has format 3's mark | Taken. A change that came in time and expired while it waited fences too, since nothing tells it from a late one. |

The fence comes an epoch after the change, so the reader counts as behind in that one.

## What cannot be told

Format 2 could spoil an extreme in a race, and 0.1.0 did not count `-0`s. A spoiled maximum, or a `0` for `-0`, has the same bytes as a right one over other rows, and once
the rows have expired nothing else knows them. So such views are filled again while that is possible, and are served otherwise. Where the catalog shows that the cause was
present, the view is fenced: a sweep by key, a replacement under it where rows can be deferred, or a suspension under a retention.

## What went wrong

- Raising the format made the views of format 3 count as unreviewed while their log was replayed. A logged merge then did not start, and the cluster never committed again.
  The archive's test showed it, but had not been run. Logged steps now ask a question whose answer does not depend on the release.
- Part 2 first took the vertices' numbers from the plan that keeps constants apart. One mixed pair in the large archive then fenced nearly every later view.
