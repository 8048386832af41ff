# Numerics without a scale, and one sum of floats

## The problem

Arrow has one scale for a column, and PostgreSQL one for each value. Release 0.1.0 gave 16 places to
whatever had no declared scale, and listed that in its manual. A comparison with PostgreSQL showed
what it cost: `1e-20` was stored as zero, `1e-9 * 1e-9` was zero, `1.5` was shown with 15 zeros, and
`power(3::numeric, 35)` was wrong in its last digits, since roots, powers and variances of exact
numbers went through doubles. A view's sums of floats were exact and a query's were not, so a
`HAVING` kept different groups in the two.

## A type for values with their own scale

| option | verdict |
|---|---|
| Keep one scale, and fail when a digit would be lost | Not built. `1 / 3.0` would be an error, and text would still be padded. |
| 256 bits at a scale of 38, with the display scale beside it | Not built. `exp(-100.0)` and a cast of `1e300` do not fit, and a struct is no key in DataFusion's joins, sorts and extremes. |
| **Bytes that sort by value, with the padding last** | Chosen. Sorting, `min` and `max` need nothing new, and a key is a prefix of its value. |

Intervals already had the same difficulty, equal values that are written differently, so numerics take
their way: the binder compares, joins and groups a canonical form, and a group shows the least of its
values. The bytes are ASCII, so the log and the row codec store them as they store text.

A result keeps `numeric(p,s)` whenever the binder can prove that all its values have one scale, so sums
and products of declared columns run as before. `sum(CASE WHEN .. THEN price ELSE 0 END)` has two scales,
as the sum of only zeros is `0` and not `0.00`. It is taken apart into one 128-bit sum for each scale. We
first planned one sum and a `max` of the scale, but a maximum needs a rescan when a row is corrected.
For the same reason a sum of values with their own scales keeps a count and a total for each scale.

Roots, logarithms and powers take their scale from the same estimates as PostgreSQL's. They are
computed with 96 spare bits and rounded once, and not by PostgreSQL's own steps.

## What the comparison found

Against PostgreSQL 15, comparing text and type:

| source | statements | other values |
|---|---|---|
| Generated constant expressions, up to 90 digits | 40,000 | 1 |
| Generated queries with groups, joins, windows and set operations | 4,200 | 0, but for which of `0` and `0.0` a percentile shows |
| About 300 generated views, before and after two rounds of changes | 891 | 0 |
| PostgreSQL's regression files `numeric`, `numeric_big`, `int*`, `float*` and `aggregates` | all that we accept | 0 in numbers |

The first row leaves out `width_bucket`, and floats are compared to nine digits.

- **`width_bucket`** differs where PostgreSQL 15 rounds a quotient up and puts a value that is within
  the bounds in the bucket beyond them. We keep the exact answer.
- **One square in 40,000 expressions** differed in its last digit, at a near tie. PostgreSQL drops low
  digits before it multiplies.
- **A view's `max` of `1.5` and `1.500` was not its query's.** Both are right. Now both order by all bytes.

## Wrong guesses

- **That `0.1 ^ 20` should not be zero.** PostgreSQL 15 gives a whole power 16 places, and later releases
  give it 16 digits. We first mixed the two: 15's rule, unless that left only zeros. One generated
  expression in 75 then differed from the judge, as did four of its regression queries, and the
  results were those of no one release. We follow 15.

## One sum of floats

Queries now use the [exact sums](exact-sums.md) of views, through one accumulator for groups, frames
and each phase of a distributed query. That removed the second variance, the count of values that are
not finite which caught overflows, and the recomputing of moving frames of floats.

Nanoseconds a value, the best of 2,000 passes over 8,192 values, in a separate optimized program on a
busy 32-core machine:

| | doubles | exact, a value at a time | exact, in lanes |
|---|---|---|---|
| One group | 0.09 | 3.0 | **0.4**, without the pass that finds the scale |
| 300 groups | 1.1 | **3.5** | not built |
| 300 groups, values near 1e-12 | 1.1 | **7.7**, in bins of 16 exponents | |

A big integer for each such small value, as views use, takes about 100 ns.

Whole queries over 5 million rows on one node, in nanoseconds of CPU a row. These are single runs of
development builds, which optimize our code less than DataFusion's, so they overstate the new costs:

| | 0.1.0 | now |
|---|---|---|
| `sum(x)` of doubles | 10 | 11 |
| `avg(x)` in 300 groups | 21 | 33 to 42 |
| `sum(x)` in 200,000 groups | 114 | 126; 364 while each group's totals were serialized as varints |
| `sum(p * (1 - p))` of `numeric(15,2)` | 26 | 28 |
| `sum(CASE .. THEN p ELSE 0 END)` | 33 | 14 |
| `sum(a)` of `numeric` | 23 | 170 |
| `max(p / 7)` | 137 | 639 |

Where a view aggregates a stream below an outer join or a `now()` filter, each lower group's sum was
rounded on its way up. It now travels as text that holds all its bits, unless each upper group has only
one lower group.

## Format 1

A view whose rows have expired cannot be rebuilt, so its state must keep its meaning. The binder keeps
the old typing of numerics behind one flag, which only the upgrade sets. Columns that were declared
`numeric` stay `numeric(38,16)`: their digits are already gone.
