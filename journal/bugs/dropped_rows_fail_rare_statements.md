# A few statements fail on rows that do not decide their result

**Found by.** Independent tests of SQL, run by models. These cases were left when the others of their kind were mended.

**How it shows.** Each gets an error, where the answer for the other rows is expected.

| statement | code | see |
|---|---|---|
| `DELETE ... USING` a function that gives rows, on a row that the join drops | `22023` | [the fix for `LATERAL`](lateral_fails_on_filtered_rows.md) |
| A condition on the year of an infinite time that a join drops | `0A000` | [the fix for views](guarded_infinite_time_fails_view.md) |
| A function that gives rows, beyond a `LIMIT` | `22023` | [its cause](unnest_loses_subquerys_order.md) |
| A view's `stddev_pop` that overflows for a key which no outer row asks for | `22003` | [why that stays](subquerys_total_fails_for_unasked_key.md) |
| A view's subquery behind a `FILTER` on `now()` | `22012` | [the guards of subqueries](guarded_row_still_fails.md) |

**Cause.** The expression is computed before its row is dropped. That was not traced for each case.

**Open.** Guard the expression, as with `CASE` or `nullif`.

**Test.** `scripts/bugs/open/dropped_rows_fail_rare_statements.py`.
