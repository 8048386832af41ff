# Calendars, and functions that give rows

A metering team listed 38 statements that PostgreSQL runs. Each was run by itself on both systems, and its output and its tables were compared.
At `e93078c7`, 17 were equal. This work made that 29, and [arrays and JSON](payloads.md) 33.
Four are still refused: two `UPDATE`s of one table in a transaction, `pg_notify`, an identity column, and a `DELETE` within `WITH`. The fifth asks for a table's size, which runs and is Tidemark's own.

## A function makes a list, and one operator unnests it

| option | why, or why not |
|---|---|
| Number a table of ordinals, as constant series do | Its length is a `LIMIT`, which no row can choose. A month after 31 January is 28 February, and a month after that 28 March, so a value does not follow from its number. |
| Repeat each row by a count, then compute the element from its number | A long series would stream. But `unnest` would copy its array once for each element. |
| **Make a list for each row, and unnest it** | Series, arrays and JSON share one operator, and queries use DataFusion's. The price is that a list is made whole, so it has a limit of a million values. |

Lists for a whole batch were too much: 40,000 rows with 1,489 half hours each ran out of a 1 GiB node's 64 MiB for expressions. So a query makes them for 64 rows at a time, and a view for 16.

Constant series with an even step keep the table of ordinals. They can be endless, and stored views rest on their plans.

**An inner join with such a function is no join.** The planner of subqueries would take the distinct arguments, expand those, and join them back, which keeps every row of a stream.
So the left side takes the place of the function's one row, and `Expand` keeps nothing. It has no state, so a kill, a fill, a split, a backup and `recover` have nothing of it to carry.
A `LEFT JOIN` still goes the general way.

## Infinite times are the ends of the integers

They could also have lain just outside the calendar, where no sum overflows. But then every function that we forgot would give a plausible wrong time.
At the ends of the integers, nearly all fail their check of the range. Comparisons and storage need no change.

Reading the code found three exceptions: subtracting two times, comparing a cast date with a constant, and a JSON number that saturates.
PostgreSQL found a fourth. DataFusion takes a `RANGE` bound that overflows for the partition's edge, so a count of 3 came as 4.
Measuring all such frames ourselves would buffer whole partitions, and cost views their blocks. So an infinite key in such a frame is an error, tested as the rows arrive.

## `timestamp(p)` is a rule of the table

A new type would have had to pass for `timestamp` in every comparison of types. The digits are instead kept beside the column's default. The binder rounds what a statement assigns,
so that `ON CONFLICT` and `RETURNING` see it, and `ingest` rounds what `COPY`, Flight and Kafka bring.

## Rewrites that needed no new operator

- `lag(x, 1, y)` is `y` where `lag(true, 1)` is NULL.
- `EXCLUDE CURRENT ROW` combines the frame before the row with the frame after it. That works for five aggregates.
- `tstzrange(a, b) @> t` is two comparisons.
- `MERGE` is a join and a `CASE`. It gives whole rows, each with its step, so it shares an `UPDATE`'s conflicts and retries.
- `WITH RECURSIVE` runs a distributed query for each round, and keeps the rows on the gateway. That suits a hierarchy, and not counting to a million: 300 rounds took 0.5 s in a debug build on a busy machine.
  Views refuse it, since retractions in a cycle need iteration within an epoch.

## What judges it

`tests/generated/scripts.rs` runs SQL files on both systems, and compares every view after every write. `calendars.rs` generates such scripts from zones, steps and times near the clocks' changes.
